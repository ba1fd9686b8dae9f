# A114: After a gap is padded, a replacement misreads the samples beyond it

## Who found it

An independent test of the clients at 95b1462e. It was not staged on d8f0b98b.

## How it showed, and its cause

A feed of 2-bit VDIF was killed, and left samples beyond a gap. Half of the gap was padded with a `.npy` file. `replace` then accepted a program that unpacks 4 bits from the end of the gap on, in 4 of 4 runs.
With no padding it was refused, as the fix of [A108](A108-a-replacement-misreads-strays.md) intends.

`Feed::open` and `Source::prepare` cut the slice's record at the first gap. That dropped the packing of the samples beyond it, although they stay in the stream.

## Fix

A cut keeps the packing from the first of those samples to the last. The record's form is the same.

## Tests

`test_no_replacement_misreads_them` in [test_beyond_a_gap.py](../../tests/ingest/test_beyond_a_gap.py) pads with a file and from Python.
