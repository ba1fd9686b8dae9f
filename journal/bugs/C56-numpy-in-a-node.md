# C56: a node that the Python package started held NumPy in its memory

**Status.** Fixed. What such a node still takes beyond its memory under load is [C57](C57-small-nodes-at-full-speed.md).

**How it showed.** Found by an independent tester of the core.
Nodes of `LocalCluster`, and of the `retune` that pip installs, had 47 MiB resident before they had any work.
Under load, nodes of 48 MiB peaked at 82 to 85 MiB, and nodes of 128 MiB at 150 to 163 MiB.

**Cause.** The command ran as `python -m retune`, which imports the package, and so NumPy. Plans allow 20 MiB for a node's process.

**Fix.** The command is a script that loads only the native module, and `python -m retune` replaces itself with that script.
An idle node of the package now has 31 MiB resident.

**Tests.** `test_no_node_holds_numpy_however_it_was_started`, which failed without the fix.

**Cost.** Pip's `retune` starts Python twice. The interpreter is still in the node's memory.

**What was tried and failed.** A node that unmapped the code of its start showed only 17 MiB when idle. That was taken out again: those pages are the files' own, so it lowered the figure and freed nothing.
To take the interpreter's size off the node's memory was not built: the `--memory` that a refusal names would then not do.

## Attacks

By an independent tester, on real processes.
The built package was packed into a wheel by hand, and installed with pip in a fresh environment with a space in its path.
Idle nodes had 28 MiB resident and no NumPy, and output was exact after one was killed and restarted. `retune` and `python -m retune` ended on SIGINT, SIGTERM and SIGHUP just as the binary does, for `read`, `tables --follow` and `node`.
`up --etcd` and `down` worked, and files in the working directory that are named like modules did no harm. The script that first showed it still fails, which is C57: nodes of the package peaked at 72 MiB of 48 and 143 of 128, and those of the binary at 60 and 139.
