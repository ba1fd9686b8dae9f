# C56: a node that the Python package started held NumPy in its memory

**Status.** Fixed. What such a node still takes beyond its memory under load is [C57](C57-small-nodes-at-full-speed.md).

**How it showed.** Found by an independent tester of the core.
Nodes of `LocalCluster`, and of the `retune` that pip installs, had 47 MiB resident before they had any work.
Under load, nodes of 48 MiB peaked at 82 to 85 MiB, and nodes of 128 MiB at 150 to 163 MiB.

**Cause.** The command ran as `python -m retune`, which imports the package, and so NumPy. Plans allow 20 MiB for a node's process.

**Fix.** The command is a script that loads only the native module, and `python -m retune` replaces itself with that script.
Once a node has started, it also lets go of the pages of code that it has touched so far, among them the interpreter's.
An idle node of the package now has 17 MiB resident, and one of the binary 12 MiB, where it had 18.

**Tests.** `test_no_node_holds_numpy_however_it_was_started` and `code_that_was_let_go_is_not_resident_and_reads_the_same`.

**Cost.** Pip's `retune` starts Python twice. A node maps again the code that it goes on using. The interpreter still takes about 4 MiB.

**What was tried and failed.** Without NumPy alone, an idle node still had 30 MiB.
To take the interpreter's size off the node's memory was not built: the `--memory` that a refusal names would then not do.
