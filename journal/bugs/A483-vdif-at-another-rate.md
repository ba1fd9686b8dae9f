# A483: A VDIF station that was faster than `sample_rate` was stored at wrong times

## Who found it

An independent comparison of 572a65b0 with other packages and the standards.

## How it showed, and its cause

The headers were of EDV 0, and the program stated the band's width for the rate of real samples. The second half of each second was refused, and the first was stretched over the whole second and flagged as real.
The decoder remembered nothing, so it refused one frame at a time. A slower station was squeezed into the start of each second, which the manual stated as a limit.

## Fix

[rates.rs](../../crates/formats/src/vdif/rates.rs) refuses such a thread, in either case. See [A sender's standing](../standing-of-senders.md). Frames that are sent on before the first second ends, or the third for a slower station, stay.

## Tests

[test_standing.py](../../tests/gateway/test_standing.py), [rates.rs](../../crates/formats/src/vdif/rates.rs)

## Cost

A station that has been put right is salvaged for three more seconds.
