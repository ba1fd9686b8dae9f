# F444: `reprocess` took `{beam}` in a recording's name for the pattern

## Who found it

A reading of the manual and the journal at 572a65b0.

## How it showed, and its cause

A recording called `a{beam}.dada` gave outputs whose names had a beam's number there.

The recording's name was put into the pattern before the beams' numbers were.

## The fix

Such a name is refused for files of beams, and kept as it is for `.npy`.

## Tests

`test_a_recording_is_not_taken_for_a_pattern` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
