# A495: A bright line kept a quarter of its flux, with no flag

## Who found it

An independent test of a night of observing at 572a65b0. An independent comparison of 572a65b0 with other tools.

## How it showed

With 1,024 channels and a line as strong as the noise, the UVH5 file had 24% of its flux, and the scan was complete.

## The cause

Spectra saturate at 8 bits before the correlator, and again after the gains. Nothing recorded that.

## Fix

night.toml puts out the power before and after rounding. A loss of over 2% is flagged and named. See [the design](../a-true-night.md#clipping).

## Tests

`test_a_line_is_flagged_where_it_is_clipped_even_if_it_shines_only_briefly` in [test_verdicts.py](../../tests/night/test_verdicts.py). [The drawn nights](../../tests/night/test_drawn_nights.py) test the kind.

## Cost

[Processor time](../a-true-night.md#figures) for one more output.
