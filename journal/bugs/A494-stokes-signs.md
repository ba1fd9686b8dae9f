# A494: Stokes parameters in beams' files had wrong signs or a wrong order

## Who found it

An independent test of a night of observing at 572a65b0. An independent comparison of 572a65b0 with other tools.

## How it showed

V was negated in a lower sideband, Q and V with feeds `yx`, and circular feeds gave I, V, Q and U. The scan's UVH5 file was right.

## The cause

`detect` knows neither the sideband nor the feeds, and the files took its planes as they came.

## Fix

The planes are converted where files are written. A file that was begun without that goes on without it. See [the design](../a-true-night.md#stokes-parameters).

## Tests

`test_v_has_the_sign_of_the_sky` in [test_stokes_signs.py](../../tests/formats/test_stokes_signs.py). [The drawn nights](../../tests/night/test_drawn_nights.py) test the kind.

## Cost

A field in the provenance. Planes that a later stage may have changed are refused.
