# F41: A best-effort reader misses output too soon. A host on small disks waits for a best-effort guest

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of clients' records, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

### A best-effort reader that trails by 4.4 s misses output, on nearly empty disks

- **Kind:** other broken promise. **Breaks:** P74. **Takes:** plain use, at 33 MB/s on two nodes of 96 MiB.
- **What happens.** The reader stays connected, and the disks have room for over a minute more. It misses about three seconds of output, and is told so.
- **Repeats:** 3 of 3.
- **Cause.** `highest_floor` in `controller/progress/watermarks.rs` lends two windows. `next_window` caps a window by a sixth of the nodes' memory.
- **Fix.** Work the loan out from the rate, and not from the window.
- **Test:** `test_record_best_effort.py::test_a_best_effort_reader_may_trail_by_under_five_seconds`.

### A host on small disks waits for a best-effort guest (U49)

- **Breaks** P126, mildly. With disks for about a second of input, the host's output stops for 1.1 s. 2 of 2.
- **Cause, by reading:** `MIN_WAIT` in controller/progress/eviction.rs holds even when ingress is blocked.
- **Fix:** evict at once if the disks are full.
- **Test:** `test_audit_guest.py`.

## Tests

- [test_a_host_on_small_disks_does_not_wait_for_a_best_effort_guest](../../checks/finds/audit/test_audit_guest.py)
- [test_a_best_effort_reader_may_trail_by_under_five_seconds](../../checks/finds/record/test_record_best_effort.py)
