# B63: One repeated or lost packet keeps a whole late stretch out of `dump --salvage`

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

### A full buffer with duplicated packets leaves late samples out of `dump --salvage`

- **Kind:** other broken promise: P105. The developers knew of it, and had no test. **It takes:** paused nodes, a late stretch, and a network that repeats timely packets.
- The dump lacks all 51,200 late samples. The salvage file has them. With only the full buffer, or only the duplicates, it lacks none. 4 of 4.
- **Cause:** `Backlog::hear` (gateway/src/backlog.rs) knows a copy only if the frames or the backlog hold the first. One that overflowed is in neither.
  So its copy counts as a sign of a wrong clock, and `suspect_end` passes the late packets.
- **Fix:** remember a hash of each recent packet.
- **Test:** `test_late_samples_are_dumped_despite_...` in `test_gateway_salvage.py`.

### One repeated packet keeps a whole late stretch out of `dump --salvage` (U3, U4)

- **Breaks** P105. It takes one second of late packets, and one timely packet that the network delivers twice. The buffer need not be full, as the developers thought.
- The dump lacks 100 of 100 late heaps. With one *lost* late packet in place of the repeat, it lacks the 90 before that one. 3 of 3 each.
- The manual's limits can be read to allow both. But an exact copy is no sign of a wrong clock, and the code means to ignore it.
- **Cause, by reading:** `Backlog::hear` in crates/gateway/src/backlog.rs knows a copy only while `frames.holds` its bytes. After that, it counts as a second content, and `suspect_end` condemns all earlier places.
- **Fix:** keep a checksum of each lane's recent packets. Let a gap that is followed by more overdue packets of the same delay count as a loss.
- **Tests:** `test_audit_salvage.py`.

## Tests

- [test_one_lost_packet_keeps_no_other_late_samples_out_of_a_dump](../../checks/finds/audit/test_audit_salvage.py)
- [test_one_repeated_packet_keeps_no_late_samples_out_of_a_dump](../../checks/finds/audit/test_audit_salvage.py)
- [test_late_samples_are_dumped_despite_a_full_buffer_and_duplicated_packets](../../checks/finds/gateway/test_gateway_salvage.py)
