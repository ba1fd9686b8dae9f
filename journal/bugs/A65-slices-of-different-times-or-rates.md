# A65: Slices of different times or rates are put side by side

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

### Slices of different times are put side by side, in three ways
P221, P159. All are in `client/src/feed/`.

| | what it takes | what happens | cause | test |
|---|---|---|---|---|
| a | a fill | A station begins late, and its files are fed one by one. The first lies wholly among the zeros. All succeed, and its samples are 3,000 too early. In one command they are refused. | `Feed::run` compares only in `write_log`, which such a file never reaches. `misalignment` then takes the recorded scan for one that the user has placed. | `test_files_of_another_time_are_refused_though_the_first_lies_wholly_among_zeros` |
| b | plain use | Files of one start, with `TSAMP` 1 and 2, are both accepted. | `Scan` has no rate, so only first samples are compared. | `test_slices_of_different_rates_are_not_put_side_by_side` |
| c | one kill, within a round trip to the controller | A feed that is about to be refused is killed. Repeated, it succeeds. | `write_log` writes the note before it compares. The repeat finds its own note, and compares nothing. | `test_a_file_of_another_time_is_still_refused_after_its_feed_was_killed` |

Fix: keep in each scan its rate, and whether `--at` placed it. Compare in every feed.

## Tests

- [test_slices_of_different_rates_are_not_put_side_by_side](../../checks/finds/files/test_files_bands.py)
- [test_files_of_another_time_are_refused_though_the_first_lies_wholly_among_zeros](../../checks/finds/files/test_files_joining.py)
- [test_a_file_of_another_time_is_still_refused_after_its_feed_was_killed](../../checks/finds/files/test_files_joining.py)
