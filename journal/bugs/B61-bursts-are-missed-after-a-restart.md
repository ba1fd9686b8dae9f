# B61: Bursts are missed after a restart, a bright burst or a small rise in gain

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

- **After a restart** soon after a rise in gain, a burst was lost and a false one printed. The outputs that showed the rise had been confirmed.
- **After a bright burst.** Of two that end at 1134 and 1261 at trial 300, the second is printed at 1280 and trial 319. In a train of six, two have a wrong time and trial.
- **After a small rise in gain**, a burst in the first clean block is not printed.

The last two were first blamed on the finder, but the scores do not hold those bursts. `boxcar` keeps one score for each beam and trial in a block.
Spectra 1134 and 1261 share a block. The sweeps that end at the start of the clean block lie wholly in the rise, and score 29 standard deviations at the burst's trial.

## Fix

The trigger holds the outputs that its verdicts depend on, and no longer joins two bursts through a weak hit. That fixed the restart.

No finder can give back what the scores lack. So frb.toml now has blocks of 32 spectra, within which two bursts count as one anyway,
and the trigger refuses longer blocks without `--long-blocks`. Its `whiten` also has the new argument `recover`, which ends the clipping after a great rise within two blocks.
No stored program's bits changed. See [the design](../candidates.md).

## Tests

[test_trigger_candidates.py](../../tests/clients/test_trigger_candidates.py) has the restarts and the rise in gain, and [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) the trains and the refusal.

## Cost

There are eight times as many scores, which is 39 MB/s for the whole array. In two runs of a development build, the AVX-512 kernel of `dedisperse` and `boxcar` was 7% slower.
A search that d8f0b98b began needs `--long-blocks`, and keeps the misses, until it is replaced. `recover` is refused until an upgrade is finished.
