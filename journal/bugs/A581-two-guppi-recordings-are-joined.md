# A581: GUPPI files of another beam or `PKTSTART` were joined, and by `feed` also those of another source

## Who found it

A review of [the rule for joining files](../files-that-continue.md), before its release.

## How it showed, and its cause

Two recordings with the same `STT_*` and band became one, and the second got the first's times and source. A GUPPI file's identity lacked `BEAM` and `PKTSTART`, and the reader of joined files checked none of the three.

## Fix

One identity, from each file's first block, both sorts the files and is checked by the reader.

## Tests

`test_guppi_files_of_two_recordings_are_not_joined` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)

## Cost

Such files need a `feed` each.
