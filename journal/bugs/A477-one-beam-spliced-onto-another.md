# A477: `feed` and `reprocess` spliced one DADA beam onto another, or dropped it

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

If the recorder of beam 1 began ten samples late, the stream had ten samples of beam 0 and then beam 1. A beam that also ended earlier was dropped.

A later file overruled an earlier one where they overlapped. Neither the overlap nor `BEAM` was compared.

## The fix

`BEAM` is part of a stream's identity, and an overlap must have the same bytes. See [the design](../files-that-continue.md).

## Tests

`test_a_beam_that_begins_later_is_not_the_rest_of_another` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
