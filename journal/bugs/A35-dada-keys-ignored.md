# A35: DADA keys that change the samples or their times were ignored

**Status.** Fixed.

**How it showed.** Found by an independent tester.
`ORDER TAFTP`, and `TFP` for a token with `pol` first, gave scrambled samples. `OFFSETBINARY` was read as two's complement. `PICOSECONDS` was dropped.
A `UTC_START` in another spelling turned off every check, so two observations were joined.

**Cause.** The reader looked at a few keys, and took a value that it could not parse for an absent one.

**Fix.** `dada/layout.rs` and `dada/observed.rs` heed or refuse each key of the table in docs/formats.md. Files are joined only if both agree on all that they state.

**Tests.** `tests/formats/test_foreign_files.py`.

**Cost.** Headers that contradict themselves must be corrected.

**What was tried and failed.** See [the journal](../files-and-labels.md).
