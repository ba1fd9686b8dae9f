# Few antennas: beams from the covariance

2027-01-08. Figures are core-seconds a GB of input, from the `shapes` example, with plain input, 1,024 channels and 256 beams, on a crowded Zen 5.
One case varied twofold from minute to minute. So from the second table on, rival builds ran at the same time on one core, and each figure is the median of five rounds. All gave equal digests.

## The problem

Panels pad antennas to a multiple of 16, and then square every beam of every spectrum. Neither shrinks with the antennas, so two cost twenty times as much for each byte as 512.

## The covariance

A beam's power over some spectra is a quadratic form in its weights, whose matrix is the antennas' covariance. That is exact in integers. These are single runs, from a quieter hour:

| antennas | 1 | 2 | 8 | 16 | 33 | 40 |
|---|--:|--:|--:|--:|--:|--:|
| the better of panels and one beam at a time | 64 | 33 | 8.9 | 3.4 | 4.3 | 2.7 |
| by covariance | 5.3 | 5.5 | 3.3 | 2.5 | 4.0 | 3.9 |

`Method::choose` counts the operations of all three ways. Before, one beam at a time was chosen whatever the integration, though panels were up to six times as fast for short ones.
These runs force each way near the border, with full-range weights:

| antennas, `integrate` | 16, 64 | 24, 64 | 28, 64 | 33, 64 | 37, 64 | 4, 16 | 8, 16 | 12, 16 | 1, 8 | 4, 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| panels | 5.1 | 5.5 | 3.7 | 5.1 | 4.4 | 18.6 | 10.8 | 6.3 | 91 | 19.1 |
| covariance | 3.2 | 4.2 | 3.9 | 5.1 | 4.8 | 5.7 | 6.9 | 6.9 | 20 | 10.7 |

## Writing the powers

With two antennas the output is four times the input. It was rounded and transposed one number at a time. Both now happen in registers, and whole lines are stored past the caches.

| | 1 antenna | 2 | 8 | 64, `integrate` 4 | 64, `integrate` 1 | the same with 32 beams |
|---|--:|--:|--:|--:|--:|--:|
| one number at a time | 9.3 | 4.0 | 3.3 | 4.2 | 6.4 | 2.4 |
| by vectors | 7.8 | 3.6 | 3.2 | 4.1 | **7.2** | 2.4 |
| and streaming stores | 6.1 | 3.4 | 3.0 | 3.6 | **6.9** | 2.1 |

**Wrong guess:** we expected vectors to halve the cost. They gained a tenth, and lost as much where 1 MiB of powers waits for the end of a tile, which is all of the second cache.

## Why it is exact

A sweep's covariance has at most 25 bits, and is multiplied as two digits that each fit 16 bits. A row's sums then fit 32 bits for up to 2,048 antennas, and the method is never chosen beyond about 80.
The tests compare every instruction set with the plain definitions, for powers and Stokes parameters, with voltages and weights that are random, at the ends of their range, or all −128.

## The cost model

Where the covariance is chosen, the model scales the second phase by the ratio of the two counts. It still pads the first phase's feeds to a whole vector, which the filter bank no longer does.
So it overstates the cost of fewer than 16 antennas. The simulator's small programs take their times from that term, so it was left alone.
