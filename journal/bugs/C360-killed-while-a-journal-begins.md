# C360: A node that was killed while it began a new journal could not prove its disk

## Who found it

The test command, once, on a crowded machine.

## How it showed, and its cause

`test_a_source_goes_on_after_one_crash_while_another_node_restarted` kills two nodes and restarts one. The source then waited for the dead node, as it must if the restarted one is in doubt.

A store's witness names its journal by a nonce, and learned of a new journal only after the sync. A process that is killed during that sync leaves the journal whole in the kernel's cache.
Its successor read that journal, found another nonce than the witness had, and had no proof. A small store begins a journal about every 14 syncs, and a sync takes 50 ms on a busy disk.

The logs of the failed run were gone, so this is the one cause that reading found, and not a trace of that run.

## Fix

The witness is told of a journal before it is written, and vouches for it once its opening list is whole. That list has every record of the old journal, and no older copy of the store can have its nonce.

## Tests

`a_process_that_is_killed_at_any_write_or_sync_is_proven_to_the_next` in [witness.rs](../../crates/store/src/tests/witness.rs), which fails without the fix.
