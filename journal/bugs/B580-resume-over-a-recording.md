# B580: `reprocess --resume` overwrote a cluster's recording that had taken the place of its own file

## Who found it

A review of [the rule for joining files](../files-that-continue.md), before its release.

## How it showed, and its cause

The outputs were deleted, which leaves their hidden provenance. `read` then recorded a beam under one of the names, or a recording was moved there. `--resume` overwrote it.

Any provenance of `reprocess` beside the first file vouched for whatever files had those names.

## Fix

The provenance lists the length and time of change of each new file, and of each that it replaces, so that a kill between the renames is still resumed. Only a listed file is overwritten.

## Tests

`test_it_neither_keeps_nor_overwrites_a_file_that_has_taken_the_place_of_its_own` in [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py)

## Cost

An output that was changed or copied is refused, and no longer made again.
