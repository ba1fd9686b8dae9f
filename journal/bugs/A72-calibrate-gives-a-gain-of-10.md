# A72: `calibrate` gives a gain of 10 to an antenna that is off target

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

### `calibrate` gives an antenna that is off target a gain of 10, and not 0

- **Kind.** Wrong answer. It breaks P230.
- **It takes** plain use, with a source that is brighter than the receivers' noise.
- **What happens.** Twelve antennas have equal noise. One sees a tenth of the source's voltage, so it should get 0. It gets 10.0, which gives it a hundred times the noise power of any other.
  With a faint source it gets 0.
- **Repeats** 4 of 4.
- **Cause.** `_source_voltages` in `calibration.py` compares the source with each antenna's whole power, and not with its noise. That ratio cannot pass 1.
- **Untried fix.** With c the part of an antenna's power that is the source's, compare √(c / (1 − c)).
- **Test.** `test_science_calibrate.py::test_an_antenna_that_sees_a_tenth_of_a_bright_source_gets_no_gain`

## Tests

- [test_an_antenna_that_sees_a_tenth_of_a_bright_source_gets_no_gain](../../checks/finds/science/test_science_calibrate.py)
