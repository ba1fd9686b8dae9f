# B35: `--keep` released all that it kept when input resumed after a pause

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
With `--keep 4`, 5 s of samples, a pause of 6 s and 0.5 s more, `dump --from -2s` failed because its input had been released.

**Cause.** The seconds were counted back from the newest input by the clock, so the first input after a pause made the whole pause count.

**Fix.** They are counted on a clock on which no gap is longer than 250 ms.

**Tests.** `what_was_kept_outlasts_a_pause_and_is_then_released_at_the_usual_pace` in `crates/protocol/src/controller/trail.rs`.

**Cost.** A source with gaps of over 250 ms has more kept, within the same half of the disks.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The case that showed the bug passes. On 32 MiB disks with `--keep 2`, a source sent every 0.05 s or 0.6 s for 20 s, with two pauses of 3 s.
No flush took 3 s, and a dump that reached back across the last pause was exact.
