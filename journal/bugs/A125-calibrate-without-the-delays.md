# A125: `calibrate` set useless gains on a tracking run if it was not given the delays

## Who found it

An independent test of c374c22e.

## How it showed, and its cause

On `tracking.toml` with 12 antennas, `calibrate` was given `channels` and `taps` alone. It succeeded, and its gains left the beam 10% of its power. With `max_delay` and no `delays` it did the same.

Its guest has a `channelize` of its own, which then took no delay out. So the gains undid the geometric phases, which the host's delays undo already.

## Fix

It takes `max_delay` and the table of delays from the running program, unless they are given. It refuses if the gains serve spectra with different delays, or if the delays change during the measurement.
[The design](../knowing-the-gains.md#the-delays) has the other options.

## An independent test

Runs of 3 to 20 antennas had fractional delays, turning fringes and noise. With a bright source the gains left the beam 97% of its power or more, on average over the band, also at later calls, with `every` and with `leave_out`.
Two polarisations, two antennas, a sky of noise and a dozen bad arguments were refused. `delays` without `max_delay` was refused too, against the manual, and now takes the run's.
It also found [A126](A126-sound-antennas-in-one-group.md).

A source that is barely detected gives gains in a few channels and 0 in the rest: once in 15 channels of 16. `calibrate` sets such a table like any other, as it did at c374c22e.

## Tests

[test_calibrating_while_tracking.py](../../tests/python/test_calibrating_while_tracking.py)

## Cost

After delays have just been set, it waits until the input has reached them.
