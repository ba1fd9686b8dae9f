# A115: With few antennas and a very bright source, a second source takes sound gains away

## Status

Open. No fix was tried.

## Who found it

An independent test of calibration at f169b3db. It is a regression: d8f0b98b does not have it, and 69461e10 does.

## How it showed, and its cause

Four equal antennas saw a source of 20 times the amplitude of their noise, and a second with 9% of its power. `calibrate` set 8 of 256 gains to 0, in 3 runs of 3. That breaks P230.
None was 0 without the second source. The solver of d8f0b98b gave all 256 a modulus of 0.96 to 1.14, and a phase within 7 degrees.

`_source_voltages` takes all that one source does not explain for an antenna's own noise. With few antennas the fit gives some of them nearly all of their power, so their strength reaches 100 while another's is 1.6. That one is then under a fifth of the median.

With `solve_gains` on 64 random channels, it showed with 3 to 5 antennas and a source of 5 or 20 times the noise, in up to 30% of the channels. At most 1% of the gains were 0 with 6 antennas or more, or with a source of twice the noise.

## Tests

[test_remainders_calibration.py](../../checks/finds/remainders/test_remainders_calibration.py)
