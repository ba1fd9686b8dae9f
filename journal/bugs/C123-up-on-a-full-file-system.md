# C123: `retune up` does not start a cluster again on a full file system

## Status

Open. No fix was tried.

## Who found it

An independent test of the core at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

After `down`, other files filled the file system. `up` then failed with "layout.draft: No space left on device", in 4 runs of 4. Nodes and a controller that were started by hand did come back on full file systems.

[lineup.rs](../../crates/local/src/lineup.rs) writes `layout.toml` anew at each `up`, even if nothing has changed.

## Tests

[test_storage_up_on_a_full_file_system.py](../../checks/finds/storage/test_storage_up_on_a_full_file_system.py)
