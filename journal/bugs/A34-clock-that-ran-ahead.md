# A34: a digitiser's clock ran ahead for a while, and its samples were stored at the wrong time as real

## Status

Fixed, for a program that states its true `sample_rate`, once a majority of the antennas has been heard. An error under `--wait` cannot be told from a fast network, and is believed.

## How it showed

Found while the gateway was being redesigned. One clock of eight ran 3 s ahead for 2 s. The gateway flagged 100,297 wrong samples as real, and then dropped the right ones as repeats.

## Cause

The gateway doubted a timestamp only when it decided what to close. It still put the heap into the frame that the timestamp named, and the first heap for a place stood.

## Fix

A packet that is more than `--wait` ahead of the array clock is queued outside the frames. It is salvaged as early unless a majority moves the clock up to it.
See [the new gateway](../gateway-that-does-not-guess.md).

## Tests

`one_clock_of_eight_that_runs_3_s_ahead_for_2_s_gives_no_wrong_sample` is in `crates/gateway/tests/main/staged.rs`, and
`test_a_clock_that_runs_ahead_for_a_while_gives_no_wrong_samples` in `tests/gateway/test_gateways.py`. With the queue taken out, 67 of the adversary's 600 seeds fail.

## Cost

A minority of digitisers that is right, while the majority lags by more than `--wait`, is salvaged and not streamed.
