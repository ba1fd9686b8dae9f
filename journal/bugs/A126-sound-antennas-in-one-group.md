# A126: Sound antennas got no gain if nearly all of them were in one of the solver's groups

## Who found it

An independent test of calibration at 09a1afde. It is a regression of 3afb435c, and was in no release.

## How it showed, and its cause

The source was as bright as each antenna's noise, and 1,024 spectra were summed. All antennas but these had only noise.

| sound antennas | at 09a1afde | at c374c22e, and now |
|---|---|---|
| two of 16 | 22% of their gains were 0 | none was 0 |
| two of 8 | 16% | none |
| every eighth of 64, as if one input of each board worked | refused: "no two antennas have any signal in common" | none |
| those, and one more | 43% | none |

[The solver](../knowing-the-gains.md#one-regression) puts every eighth antenna in one group, and tests it against beams of the other groups. Those beams point at the source only if two of their antennas see it.
With one, the brightest beam has a random part of it, and with none it has nothing.

## Fix

Each channel is also regressed on one antenna of its strongest baseline. That result is used only if it puts more antennas beyond doubt than the beams do, where noise would pass once in 10^8 channels.
`random_arrays.py 916932664 400` gives the same counts as before in all five skies.

## What was tried and failed

To use the baseline only where the beams find nothing left 15% of the gains at 0 in the last row, since the beams there often find some of the antennas.
To pass any antenna that has one strong baseline was not built: crosstalk between two blind antennas would pass, and bring [A112](A112-a-blind-majority-sets-the-gains.md) back.

## Tests

`test_sound_antennas_among_blind_ones_get_gains_whatever_their_numbers` in [test_calibration.py](../../tests/python/test_calibration.py) has the four rows.

## Cost

One more pass over each channel's matrix.
