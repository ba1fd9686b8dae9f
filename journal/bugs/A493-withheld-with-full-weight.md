# A493: Withheld visibilities were zeros with full weight

## Who found it

An independent test of a night of observing at 572a65b0.

## How it showed

Two nodes were lost between the samples and their flags. The UVH5 file had integrations of 0 with a weight of 1.

## The cause

The weights came from `counts` alone, and the provenance of the sums was never read.

## Fix

An integration counts no spectra if any of its outputs is withheld, or if it comes from a running total that overlaps lost samples. That holds for calibrations too.

## Tests

`test_what_lost_input_has_touched_is_flagged` in [test_verdicts.py](../../tests/night/test_verdicts.py).

## Cost

None.
