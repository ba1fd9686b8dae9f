# A482: `reprocess` did not join a last GUPPI file of one block

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

That file became an observation by itself, and the true one was a block short.

Each file was opened alone to be sorted by its first sample. One block shows no step of `PKTIDX`, so it had no place.

## The fix

Files are sorted by `PKTIDX` itself. The time comes from the joined files.

## Tests

`test_a_guppi_file_of_one_block_is_joined` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
