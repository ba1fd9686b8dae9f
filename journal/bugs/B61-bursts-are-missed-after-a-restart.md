# B61: Bursts are missed after a restart, a bright burst or a small rise in gain

## Status

Open. The restart is fixed. The other two cases need a change to `boxcar`'s output.

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

- **After a restart** soon after a rise in gain, a burst was lost and a false one printed. The outputs that showed the rise had been confirmed.
- **After a bright burst.** Of two that end at 1134 and 1261 at trial 300, the second is printed at 1280 and trial 319. In a train of six, two have a wrong time and trial.
- **After a small rise in gain**, a burst in the first clean block is not printed.

The last two were first blamed on the finder, but the scores do not hold those bursts. `boxcar` keeps one score for each beam and trial in a block.
Spectra 1134 and 1261 share a block. The sweeps that end at the start of the clean block lie wholly in the rise, and score 29 standard deviations at the burst's trial.

## Fix

The trigger holds the outputs that its verdicts depend on, and no longer joins two bursts through a weak hit. See [the design](../candidates.md).

That was not enough for the other cases. Untried: a `boxcar` that keeps the best of each 32 spectra if it passes a threshold. Its output is part of the interface, so that would be a new stage.

## Tests

- [test_trigger_candidates.py](../../tests/clients/test_trigger_candidates.py) restarts the trigger at every output.
- Still failing: [test_science_candidates.py](../../checks/finds/science/test_science_candidates.py) and [test_science_after_a_rise.py](../../checks/finds/science/test_science_after_a_rise.py).
