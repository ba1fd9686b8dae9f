# A104: With two working antennas, a third one's noise set their gains

## Who found it

An independent test of the clients, with random arrays.

## How it showed, and its cause

With three antennas, of which one was off target, and a faint source, the other two could differ by over a third after correction.
One baseline gives only the product of two amplitudes, so the solver took their ratio from the third antenna's noise.

## Fix

Two antennas that are left alone are taken to be equally sensitive, and their phase comes from their own baseline.
Of 500 random arrays, 17 had failed the test, and 10 still do. In each of those, one channel is too faint to be told from noise, and gets 0.

## Tests

[test_calibration.py](../../tests/python/test_calibration.py)

## Cost

None is known. Speed was not measured.
