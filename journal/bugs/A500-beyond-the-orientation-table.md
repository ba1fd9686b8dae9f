# A500: `Tracker` went on beyond the table of the Earth's orientation

## Who found it

An independent comparison of 572a65b0 with other tools.

## How it showed

With only the final values, as astropy 6 has without a network, phases were up to 0.12 turns off.

## The cause

Only the schedule checked the table.

## Fix

The check is where `Tracker` asks for a direction, for both ends of the table. The extra `tracking` needs astropy 7.

## Tests

`test_a_tracker_refuses_times_for_which_the_earths_orientation_is_unknown` in [test_night_files.py](../../tests/night/test_night_files.py).

## Cost

A refusal.
