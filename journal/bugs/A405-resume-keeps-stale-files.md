# A405: `reprocess --resume` kept a short or stale output

## Who found it

A reading of the manual and the journal at 572a65b0. An independent test of the clients and connectors showed it.

## How it showed, and its cause

It succeeded and kept the old file after the observation had gained a file, or the program had changed.

It went by the names and lengths of the outputs alone.

## The fix

A digest of all that decides an output lies beside it, and must be equal. See [the design](../files-that-continue.md).

## Tests

`test_it_makes_again_whatever_would_be_otherwise` in [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py)
