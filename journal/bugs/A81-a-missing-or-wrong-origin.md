# A81: A missing or wrong `--origin` misplaces samples

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A58](A58-options-that-change-in-a-run.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P101, and takes one wrong option. The senders' counter stood at 640 at sample 0.

- A lone gateway without `--origin` took the default of 0. Of 133,120 positions, 132,480 had samples of another time, flagged as real. Origins are compared only between slices, so nothing is caught until a second gateway starts.
- One slice had `--origin 640` and the other `--origin 64`. Of 126,976 positions, 126,400 were wrong and flagged as real. A difference between two stated origins gets only a warning.

## Fix

Refuse stated origins that differ, unless `--own-senders` is given. For a first gateway, require `--origin`, which would break scripts, or compare its first timestamps with the program's `start` and the time of day. That would catch only large errors, and not the test's 12.5 ms.

## Tests

- [test_a_first_gateway_that_lacks_its_origin_misplaces_nothing](../../checks/finds/remainders/test_remainders_origins.py)
- [test_a_gateway_that_states_another_origin_misplaces_nothing](../../checks/finds/remainders/test_remainders_origins.py)
