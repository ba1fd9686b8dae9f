# A41: A guest's defaults overruled its host's settings

**Status.** Fixed.

**How it showed.** Found by an independent tester.
`kestrel.toml`, added with its defaults beside a host with `-D frequency=300e6`, was labelled 58.59375 MHz.
Beside a host with `-D sample_rate=1e6` it was refused. No release had this bug.

**Cause.** The fix of [A38](A38-frequency-of-a-guest.md) took a default in the guest's file for a statement about the run.

**Fix.** `Stated::of_guest` drops a default `start` and `sample_rate` if the run has them. It drops a default `frequency` too,
if the host's file has the same one or the guest's rate is not the run's.

**Tests.** `tests/formats/test_headers.py`.

**Cost.** If the two files agree on the rate and have different default frequencies, the guest's counts, even if it was not meant. `retune add` notes that.

**What was tried and failed.** See [the journal](../files-and-labels.md).
