# A81: A missing or wrong `--origin` misplaces samples

## Status

Fixed.

## Who found it

The fix of [A58](A58-options-that-change-in-a-run.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P101, and takes one wrong option. The senders' counter stood at 640 at sample 0.

- A lone gateway without `--origin` took the default of 0. Of 133,120 positions, 132,480 had samples of another time, flagged as real. Origins were compared only between slices.
- One slice had `--origin 640` and the other `--origin 64`. Of 126,976 positions, 126,400 were wrong and flagged as real. A difference between two stated origins got only a warning.

## Fix

A slice whose stated origin or step differs from another's is refused without `--own-senders`. If both differ, and all four are stated, that describes another counter, and still gets a warning.

A gateway without `--origin` places nothing until it knows that the count begins at sample 0. It must hear heap 0, or a first heap just where another source ended, or learn it from another gateway.
Heaps that may have overtaken heap 0 are held for twice `--wait`. After that they are salvaged, and `--origin` is named. A heap 0 among heaps that are being refused shows nothing, since one digitiser may have restarted.
A gateway that has refused writes no zeros, and takes its origin out of the record when it stops, so that its successor may state any.

An independent test broke that in two ways, which are mended:

- A successor believed 0 if the slice held anything, even a feed's samples or zeros. Now a gateway records that its origin was shown before it stores a sample, and only that record counts. Until then, a successor that is alone may state any origin.
- With a gateway for each antenna, one digitiser that restarted was its slice's majority. Now no heap shows the origin to a gateway that has refused heaps and has other slices beside it. Nor does a 0 that follows a timestamp just short of a wrap.

A first fix believed heaps that lay a whole number of heaps from 0, and not far beyond a recent `start`. It misplaced every sample of senders whose origin was 5 heaps.
To refuse every first gateway without `--origin` at its start would be simpler, but would also break the scripts that start their gateways first, which misplace nothing.

## Tests

[test_origins.py](../../tests/gateway/test_origins.py)

## Cost

Slices with origins of their own need `--own-senders`. An input's first gateway needs `--origin 0` if it misses heap 0 of all its antennas. Without `--origin`, a slice's first samples wait for one commit, and so for a controller. Speed was not measured.
