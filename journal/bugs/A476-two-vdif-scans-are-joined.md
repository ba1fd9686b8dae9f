# A476: `reprocess` joined separate VDIF scans

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

Two scans that began a minute apart became one output, with 57 s of zeros between them.

It joined whatever `feed` can join, and all VDIF files of one rate have one count of time.

## The fix

VDIF names no observation, so such a file has no stretch, and only a user joins it. See [the design](../files-that-continue.md).

## Tests

`test_two_vdif_scans_are_not_joined` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
