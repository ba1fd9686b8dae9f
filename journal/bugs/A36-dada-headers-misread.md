# A36: dspsr and baseband would misread the DADA headers that retune wrote

**Status.** Fixed.

**How it showed.** Found by an independent tester.
By its source, dspsr would read the start up to 1 s early, and refuse `NBIT -32`, or `Intensity` with two polarisations. baseband was up to 1 s off on a day with a leap second.

**Cause.** The headers had been tested only against baseband, on an ordinary day.

**Fix.** They have `PICOSECONDS`, an `MJD_START` that allows for leap seconds, `NBIT 32` and a `STATE` that fits. A recording is resumed if its header means the same, and keeps the header that it was begun with.

**Tests.** `tests/formats/test_headers.py`.

**Cost.** Scripts that read `UTC_START` must add `PICOSECONDS`.

**What was tried and failed.** See [the journal](../files-and-labels.md).
