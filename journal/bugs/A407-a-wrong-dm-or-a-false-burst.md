# A407: The search gives wrong numbers beside a gliding gain, or beyond its longest sweep

Open.

## Who found it

[An independent test of the search](../one-stage-finds-bursts.md#an-independent-test) on drawn skies. The manual had it as a case that its rates leave out.

## How it shows

A burst whose sweep is longer than `trials` is missed, or gets too low a `dm`. Beside a gain that glides by a tenth, or a ripple that sweeps, a candidate can be false or misplaced, or have a fifth of its true `snr`. Nothing marks such a candidate.

## The cause

The best trial is reported even if it is one of the last. No model of the levels has the shape of a glide, so it is cut into changes, whose levels absorb a part of a burst.

## What was tried

No fix was tried. One could mark a candidate as unsteady if its band's level moved by a tenth, and its `dm` as a lower limit if the last trial fits nearly as well.

## Tests

`test_a_sweep_beyond_the_trials_does_not_get_too_low_a_dm` in [test_bursts_at_the_edges.py](../../checks/finds/bursts/test_bursts_at_the_edges.py). It shows only the sweep.
