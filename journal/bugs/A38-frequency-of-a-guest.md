# A38: A guest's files had its host's frequencies

**Status.** Fixed.

**How it showed.** Found by an independent tester.
A guest at 600 MHz on a host at 300 MHz wrote filterbanks at 300 MHz.

**Cause.** Every output was labelled from the submitted program.

**Fix.** `Client::statements` gives each output the frequency of its own program. `add` refuses a `-D start` or `-D sample_rate` that contradicts the run's.

**Tests.** `tests/formats/test_headers.py`.

**Cost.** The first fix also heeded a guest's defaults, which caused [A41](A41-defaults-of-a-guest.md).

**What was tried and failed.** See [the journal](../files-and-labels.md).
