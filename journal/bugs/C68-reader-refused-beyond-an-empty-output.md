# C68: a reader cannot resume, because its output counts as empty

## Status

Fixed.

## How it showed

Seed 121 of `the_promises_hold_through_all_of_that_at_once_under_drawn_faults` ends with "cannot start at token 210: the output has only 0". That scenario adds guests, makes some fail, and removes outputs with their unread part discarded.
The seed met it once the least window had changed, and had met it on one other build before.

## Cause

A removal that discards ends an output at the floor, and a guest's fault ends it at the firing that failed. Either can lie before tokens that a reader has taken and not yet confirmed.
`find_start` took such a reader's place for a mistake. The seed was not traced, but nothing else shortens an output, and the test below gives the same refusal on real processes.

## Fix

A reader of a removed output may start at any token that the input so far admitted could have made. It then finds that its output has ended. Other starts beyond an end are still refused.

## Tests

`test_a_reader_that_resumes_beyond_a_discarded_end_finds_its_output_ended` in `tests/guests/test_removal.py`. The simulator's test has lost its mark.
