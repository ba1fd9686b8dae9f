# The filter bank with few channels, many channels and wide input

2027-01-08. Figures are core-seconds a GB from the `shapes` example, on a Zen 5 shared with other work, where one case varied up to threefold.
Unless said otherwise, the input is plain tokens of 64 antennas, with 32 beams and default weights.

## The problem

[Lanes along time](lanes-along-time.md) made two kinds of shape slower than lanes across antennas had been. Few channels left lanes idle.
And wide plain tokens had to be transposed into series that overflow the second cache: with 512 antennas and one beam, that was a quarter of the time.

## Where it stands

The three builds took turns three times, and each figure is the best round of a turn. All gave the same digests.

| channels | across antennas (a00fcb38) | along time | now |
|---|--:|--:|--:|
| 1 | 1.18, 1.26, 1.73 | 12.8, 13.0, 14.5 | 1.38, 1.41, 1.19 |
| 8 | 0.68, 0.75, 0.98 | 1.88, 2.04, 3.29 | 0.63, 0.68, 0.66 |
| 8, with AVX2 | 1.66, 1.64, 1.57 | 3.18, 3.52, 2.42 | 1.41, 1.98, 1.36 |
| 16 | 0.61, 0.73, 0.86 | 1.14, 1.08, 2.25 | 0.62, 0.69, 0.58 |
| 64 | 0.61, 0.64, 0.64 | 0.68, 0.65, 0.71 | 0.67, 0.76, 0.61 |
| 256 | 0.56, 0.59, 0.68 | 0.85, 0.96, 0.74 | 0.65, 0.86, 0.68 |
| 1,024 | 0.59, 0.66, 0.63 | 0.96, 1.16, 0.75 | 0.73, 0.83, 0.71 |
| 1,024, with AVX2 | 1.70, 2.87, 1.68 | 1.57, 1.57, 1.63 | 1.71, 2.14, 1.61 |
| 4,096 | 0.69, 0.72, 0.98 | 1.60, 1.12, 1.01 | 0.95, 1.05, 0.86 |
| 32,768 | 1.96, 2.15, 2.07 | 2.03, 2.04, 2.30 | 1.61, 2.30, 1.84 |
| the standard frame, plain | 1.70, 1.54, 1.60 | 1.79, 2.42, 1.96 | 1.76, 1.85, 1.73 |
| the same, from packed narrow sources, with full-range weights | 2.35, 2.00, 2.47 | 1.71, 2.81, 2.23 | 1.75, 1.81, 1.77 |

Few channels are as cheap as they were. **Two aims were missed.** By the best turns, wide plain input with 256 to 4,096 channels still runs at 0.8 to 0.9
of its old speed. And 32,768 channels cost 2.3 times as much as 1,024, where the aim was 1.5.

## Few channels

With up to four vectors' worth of channels, each lane has a spectrum. The filter sums in order of time and transposes its sums. The FFT then needs no exchange
of lanes, and the voltages are already in a record's order. This replaced the FFT's skipped and exact rounds across lanes.

**Wrong guess:** full lanes did not suffice. A feed's run of 16 spectra is 256 bytes with 8 channels, too little to repay starting each step, and the last
tokens of each block were transposed one by one. That version took 3.0 in its one run. Runs now have up to 64 spectra, and a transposition's last step
overlaps the one before. Those two were not timed apart.

## Fetching

Each change had a switch, and the settings took turns within one process. The figures are medians of 7 to 21 rounds. The commit
"Give each lane a spectrum when channels are few" has all eight.

| change | case | without | with | kept |
|---|---|--:|--:|---|
| prefetching the series that a transposition writes | 1,024 channels | 1.11 | 1.04 | yes |
| fetching wide tokens four steps ahead, not two | 1,024 | 1.04 | 0.93 | yes |
| spreading those fetches over a step | 1,024 | 0.93 | 0.93 | no |
| no prefetch of the next run's tokens | 4,096 | 1.43 | 1.43 | only to make way for the next row |
| prefetching the next feed's series | 4,096 | 1.43 | 1.29 | if the series take over 2 MiB |
| copying stretches of the filter's rows | 32,768 | 2.18 | 2.06 | from 32 KiB a row |
| | 8,192 | 1.26 | 1.31 | |
| prefetching the filter's taps and sums | 32,768 | 2.06 | 1.75 | from 32 KiB a row |
| | 4,096 | 1.43 | 1.58 | |
| prefetching the next spectrum's sums during an FFT | 32,768 | 1.75 | 1.87 | no |

## What is left

With 32,768 channels, a feed's run has 4 MiB of sums and 2 MiB of taps, and the filter and the FFT's first pass are still two fifths of the time.
For wide input, transposing a slice after each feed would hide its waits for memory behind arithmetic. That was not tried.

## Later: the filter's sums by rows

The FFT's first pass fetched each vector of a spectrum from another place among the run's sums. From 16,384 channels on, the sums now lie spectrum by spectrum, and the pass reads them in order.
The builds ran at the same time on one core of a very crowded host, and each figure is the median of nine rounds. With 1,024 channels all took 1.2, at another minute.

| channels | 4,096 | 8,192 | 16,384 | 32,768, twice |
|---|--:|--:|--:|--:|
| before | 2.45 | 1.73 | 2.43 | 2.39, 2.83 |
| by rows | 2.46 | 1.76 | 2.17 | 2.23, 2.26 |
| by rows, with streaming stores | 2.86 | 1.99 | 2.24 | 2.09, 2.13 |

Streaming was not kept, since it forgoes the third cache, which that host's other work had already taken. The commit "Try two ways to store the filter's sums for long FFTs" has it.
**The aim of 1.5 is still missed.**

For wide input, `retune run` could cut each stretch into narrow parts as it reads them. With one beam, parts of 32 antennas took 0.61 and 0.74 against 0.76 and 0.85. Cutting would cost a copy, so it was not built.
