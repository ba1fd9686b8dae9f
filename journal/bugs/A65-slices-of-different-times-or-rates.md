# A65: Slices of different times or rates are put side by side

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

Slices of different times or rates are put side by side.

## Tests

- [test_slices_of_different_rates_are_not_put_side_by_side](../../checks/finds/files/test_files_bands.py)
- [test_files_of_another_time_are_refused_though_the_first_lies_wholly_among_zeros](../../checks/finds/files/test_files_joining.py)
- [test_a_file_of_another_time_is_still_refused_after_its_feed_was_killed](../../checks/finds/files/test_files_joining.py)
