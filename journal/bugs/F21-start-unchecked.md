# F21: A `start` that could not be used was accepted

**Status.** Fixed.

**How it showed.** Found by an independent tester.
`submit` took what `Time.isot` prints. `gateway`, `dump` and a `read` to a filterbank then failed for the whole run. A start in a leap second was moved back by a second.

**Cause.** `start` was first parsed when a label was needed.

**Fix.** One parser, `parse_time`, serves programs, options, Python and DADA headers. Loading a program checks `start`, `sample_rate` and `frequency`.
In a stored run, a start that cannot be parsed counts as unknown, so `--start` can supply it.

A second tester found that this refused sound input: astropy's `2024:060`, `2024:060:07:08` and `+02024-...`. `Tracker` still used astropy's parser, which takes
no offset and not DADA's spelling, and `Program.load` took a quantity for a table. The parser now has those forms, `Tracker` calls it, and quantities are converted to hertz.

**Tests.** `tests/formats/test_headers.py` and `tests/formats/test_tracker_units.py`.

**Cost.** None.

**What was tried and failed.** See [the journal](../files-and-labels.md).
