# E390: Flat out, a plan that the tuner tries stalls output

## Status

Open. It breaks promise 3. Every output was exact.

## How it showed

`bench/flink/rate.toml` ran for 35 s on 12 nodes of one core, three times each with fa54d313 and 71b88905. [In five of the six runs](../block-cost.md#flat-out-on-twelve-nodes) a switch stalled output for 0.56 to 0.84 s.
`bench/flink/run.sh` stops when a promise is broken, so it often gives no rate for retune.

## Cause

Flat out, the backlog never shrinks, so the tuner [tries a plan](../tuner-trials.md). Each time it tried spans of a quarter of a frame, on a forecast of +0%.
The stall itself was not traced. Runs with no switch had gaps of 0.47 to 1.5 s too, so the switch may not be all of its cause.

## Fix

None was tried.

## Tests

`test_a_plan_that_the_tuner_tries_flat_out_stalls_no_output` in [test_flat_out.py](../../tests/large/test_flat_out.py) runs that scenario, only when named.
Its one run so far had two nodes on three cores, and a development build of about 7eade66f. It failed with a stall of 0.54 s.
