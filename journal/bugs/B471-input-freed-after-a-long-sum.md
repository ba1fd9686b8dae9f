# B471: After a long sum, a failed scan's input was freed with no output

## Who found it

An independent test of the clients' record at 572a65b0, on real processes.

## How it showed, and its cause

A scan failed two frames after it had replaced a program with a sum over 100 frames. Its input was kept only from the end of that sum, because the old program was taken to have used the input up to there. No program had the scan's output of the 97 frames between.

## Fix

A scan answers for its input from its own start. The earliest of the old outputs' ends would have passed the first test too, but not if the sum is the only output.
A run that 572a65b0 stored may have its floor beyond such a fault. What is left of its input stays kept.

## Tests

- `input_is_kept_from_the_fault_of_a_scan_that_follows_a_long_sum` in [floor.rs](../../crates/sim/tests/main/orders/floor.rs)

## Cost

More input is kept, so a mend starts earlier.
