# F43: One peak of lag withdrew a sound plan

## Who found it

An independent test of earlier leads, at d8f0b98b, in the simulator.

## How it showed, and its cause

At 25% load a plan was withdrawn for falling 952 ms behind. A round was judged by its worst lag, and one peak counted in two rounds.

## Fix

A shadow that was on time at some moment of a round, and waits for no link, gets another round. Peaks that go on until the timeout still withdraw it.
Of 240 switches on a simulated network with uneven delays, 4 were called off before, and 1 after. The probe of a link can still be misled by such delays. On real processes, [10 of 275](../switch-gate.md#on-real-processes) are still withdrawn.

## Tests

`one_peak_of_lag_does_not_withdraw_a_plan_but_peaks_that_go_on_do` in `plans/rehearsal.rs`, and the count in [probation.rs](../../crates/sim/tests/main/probation.rs)

## Cost

A plan with such peaks is withdrawn after 10 s, and not 3.
