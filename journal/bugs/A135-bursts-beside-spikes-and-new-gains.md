# A135: `bursts` gave wrong numbers or false candidates beside spikes, new gains, uneven pulses and few powers

## Who found it

[An independent test](../one-stage-finds-bursts.md#an-independent-test) of b1c34e7b, before any release had the stage. The tester wrote the fixes.

## How it showed, its causes and the fixes

Each sky had 122,880 spectra, and all but the last had 174 bursts.

| sky | what showed | cause | fix |
|---|---|---|---|
| Huge spikes | An `snr` four million times too great | It was summed from the raw powers, with the spike that had been left out. | It is summed from what was left when the burst won. |
| A new gain for each channel, as after `calibrate` | 8 misses, and an `snr` down to 0.21 of the true one | Gains that rise and fall are no one change, so a drift won, and its lines absorbed wide bursts. | One step in every channel competes with the drift. |
| Undispersed pulses with uneven spectra, and gains that surge | 4 and 9 false candidates, some of trial 0 | A bright change that is no boxcar in one band leaves a sweep the margin of 28. | A proven sweep must also stand out from each spectrum's mean. |
| Smooth bursts with an `snr` over 10,000 | 3 false candidates in their wings | The margin went by a significance that the burst's own rise of the levels had capped. | It goes by the `snr` against levels without the burst. |
| Noise in 4 channels of one power each | 20 false candidates | The sum is far from Gaussian. | A sweep is told only if it is rare for its own skewness. |

To refuse a search with few powers was not enough: a mask or dead channels can leave four of any number, and the graph does not know how many powers were summed.

## Tests

[test_bursts_beside_trouble.py](../../tests/programs/test_bursts_beside_trouble.py). Each of its tests fails at b1c34e7b.

## Cost

One more fit of the levels for each burst. A burst of very few powers needs a greater `snr`.
