# C87: One bad sector under an unacknowledged block keeps every source out

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of storage, at d8f0b98b.

## How it showed, and its cause

### One bad sector under an unacknowledged block keeps every source out

- **Kind.** Hang.
- **Promises.** P12, P16, P37.
- **It takes** a power cut, and one sector that then gives an I/O error. The sector lies under the last block, which had reached only its home. All nodes come back.
- **What happens.** No source of that slice can open. Its incarnation rises every 3 s, and reached 16 in 45 s. All acknowledged input is sound.
  If the same block has a wrong bit instead, the source opens. This is not C29, which needs a dead node.
- **Repeats.** 3 of 3.
- **Cause.** `Quarantine::failed` (`node/storage/quarantine.rs`) never counts a block as damaged for I/O errors, so the scan lists it as `Pending`.
  `RecoveryScan::lone_damaged` passes over only damaged blocks. The source fails to fetch it, `cannot_adopt` begins a new incarnation, and that finds it again.
- **Suggested fix, untried.** Pass over a block that cannot be fetched, if the answers prove that it was never on two nodes. `is_first_gap` accepts that proof already.
- **Test.** `test_storage_bad_sector.py`.

## Tests

- [test_a_source_opens_beside_a_stray_on_a_bad_sector](../../checks/finds/storage/test_storage_bad_sector.py)
