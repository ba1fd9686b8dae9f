# C123: `retune up` does not start a cluster again on a full file system

## Status

Open for a cluster without `--etcd`. The first of its two causes is fixed.

## Who found it

An independent test of the core at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

After `down`, other files filled the file system. `up` then failed with "layout.draft: No space left on device", in 4 runs of 4. Nodes and a controller that were started by hand did come back on full file systems.

[lineup.rs](../../crates/local/src/lineup.rs) wrote `layout.toml` anew at each `up`, even if nothing had changed.

## What was tried

`up` now writes `layout.toml` only if the layout has changed, and goes on if there is no room to make the folder of logs again. With that, a cluster with `--etcd` came up on a full file system, in the one run that was made.

A cluster without it still did not, in 5 runs of 5. The controller leads, but its next commit fails in both copies of `control.redb` with "No space left on device", so the nodes are never admitted.
`up` gives up after a minute, and names the lack of room. The store would have to reserve room for its commits, as a node does for its blocks. That was not tried.

## Tests

[test_storage_up_on_a_full_file_system.py](../../checks/finds/storage/test_storage_up_on_a_full_file_system.py) shows what is open. [test_up_on_a_full_file_system.py](../../tests/operating/test_up_on_a_full_file_system.py) tests the part that is fixed.
