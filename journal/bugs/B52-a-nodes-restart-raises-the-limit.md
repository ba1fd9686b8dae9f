# B52: A node's restart raises the limit on ingress, so a later loss cannot be repaired

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

### A node's restart raises the limit, so a later loss cannot be repaired

- **Kind.** Other broken promise. Acknowledged input stays on one disk.
- **Promises.** P17. K5 does not cover one loss.
- **It takes** input that packs, a backlog, the restart of one node, and later the loss of one.
- **What happens.** With three nodes, the restart moved the limit from 403 frames to 509. The source filled that room, and `status` was all clear. After one loss, 126 blocks stayed single.
- **Repeats.** 3 of 3.
- **Cause.** The node returns with copies that have been restored elsewhere. `move_limit` (`controller/progress/watermarks.rs`) sums `saved_bytes` over all nodes, and `StorageNeeds::window` halves that, as if there were two copies.
  The third copies are soon freed, but the limit never falls.
- **Elsewhere.** `is_half_full` has the same sum. Spares and pauses make third copies too.
- **Suggested fix, untried.** Count only the savings on copies for which a node is one of the two preferred holders.
- **Test.** `test_storage_third_copies_raise_the_limit.py`.

## Tests

- [test_copies_are_restored_in_a_full_store_although_a_node_once_restarted](../../checks/finds/storage/test_storage_third_copies_raise_the_limit.py)
