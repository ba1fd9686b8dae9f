# E437: A slow `--mirror` stalls a replacement

Open.

## Who found it

An independent test of upkeep at 572a65b0.

## How it shows

The mirror's syncs take 1.5 to 2.9 s. In five runs of five, `replace` took 50 s and stalled output for 4.6 to 4.7 s. With no switch there was no stall. `status` blames the control store, and never names the mirror.

## The cause

Every commit waits up to 3 s for each copy of the embedded store.

## What was tried

No fix was tried. A copy that is far slower than the other could be left behind, as one that fails is.

## Tests

`test_a_replacement_does_not_stall_beside_a_slow_mirror` in [test_switches_slow_mirror.py](../../checks/finds/switches/test_switches_slow_mirror.py).
