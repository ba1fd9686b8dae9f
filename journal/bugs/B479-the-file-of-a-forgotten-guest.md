# B479: `read` continued a forgotten guest's file, and threw the new guest's output away

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

After 341 more guests, a name was used again. `read` took the old file for its own, and confirmed as many of the new guest's tokens as that had, unread.

The provenance knew the output only by its name.

## The fix

It also has the output's number, which a run never uses twice. One of an earlier release is believed once, and is given the number.

## Tests

`test_read_continues_only_the_file_of_the_same_output_of_that_name` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
