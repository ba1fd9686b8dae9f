# C122: A small node that must hold large blocks goes beyond its `--memory`

## Status

Open. No fix was tried.

## Who found it

An independent test of the core at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

A run had frames of 48 MiB, and a node with 64 MiB of memory joined as the only one of a second host. It reached 85 to 113 MiB in 4 runs of 4. With frames of 1 MiB it stayed within its memory. Outputs were exact.

By reading, [ingress.rs](../../crates/protocol/src/node/storage/ingress.rs) takes a block of any size while no other is being written, and a join is checked only for its disk.

## Tests

[test_storage_large_blocks.py](../../checks/finds/storage/test_storage_large_blocks.py)
