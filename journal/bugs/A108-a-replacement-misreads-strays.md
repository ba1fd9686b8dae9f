# A108: A replacement misreads samples that lie beyond a gap

## Who found it

A reading of how a gateway mends its predecessor's gaps, and then a test on real processes at 69461e10.

## How it showed, and its cause

A feed of 2-bit VDIF was killed, and left blocks beyond a gap. `replace` then accepted a program that unpacks 4 bits from the end of that gap on.
For a source that is away, the check of [A96](A96-a-file-fed-during-a-replacement.md) went only as far as the first gap.

## Fix

It goes to the last token that any node has shown. That covers what a gateway mends too, since it mends with real samples only before such blocks.

## Tests

`test_no_replacement_misreads_them` in [test_beyond_a_gap.py](../../tests/ingest/test_beyond_a_gap.py). No test has a gateway do the mending.
