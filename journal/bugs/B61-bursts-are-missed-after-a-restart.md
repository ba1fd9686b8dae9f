# B61: Bursts are missed after a restart, a bright burst or a small rise in gain

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

### A restarted trigger loses a burst, and prints a false one

- **Kind.** Lost data and wrong answer. It breaks P233, P232 and P5.
- **It takes** one ordinary fault: a restart of the trigger within about `trials` spectra of a rise in gain.
- **What happens.** `gains` go from 1 to 1.25 at spectrum 1250. A burst ends at 1950. An unbroken trigger prints just that burst.
  One that is killed and started again after block 6 never prints it. It prints a candidate of `snr` 43 in beam 3 at trial 529, where there is nothing.
  That one also comes with no burst in the sky, so it is no remnant.
- **Repeats** 4 of 4 for each test.
- **Cause.** `CandidateFinder::first_needed` in `crates/client/src/candidates/mod.rs` looks only at open clusters. The outputs that `Excesses` remembers are confirmed.
  A new finder does not know them, so long sweeps through the excess count in full. The real burst joins that cluster as a sidelobe.
- **Elsewhere** (from the code, not run). `crates/web/src/candidates.rs` starts a finder in mid-stream whenever a page is opened.
- **Untried fix.** Confirm only up to 2 × `trials` spectra before `first_needed`. After a restart, read those outputs without printing what closes in them.
- **Tests.** `test_science_trigger_restart.py`, both.

### A burst soon after a bright one is lost, or has a wrong time and `dm`

- **Kind.** Wrong answer and lost data. It breaks P232.
- **It takes** plain use, and a bright source that repeats within half a sweep or so. The bursts' own sweeps are over 120 spectra apart everywhere.
- **What happens.** Bursts of `snr` 100 and 60 end at 1134 and 1261, both at trial 300. The second is printed at time 1280 and trial 319.
  Six bursts 150 spectra apart give five candidates. Those at 1300 and 1600 are missing, and one at 1669 and trial 376 is of nothing. Six faint ones are all found.
- **Repeats** 4 of 4 for each test.
- **Cause.** `Clusters::add` in `crates/client/src/candidates/clusters.rs` joins two bursts through a weak wrong trial that crosses both.
  `close_before` then ends the cluster by its best hit alone. Later wrong trials of the swallowed burst start a new cluster.
- **Untried fix.** Let a hit join only a stronger one whose sweep it touches itself, and never join two clusters through a weaker hit.
- **Tests.** `test_science_candidates.py::test_a_burst_soon_after_a_brighter_one_has_its_own_time_and_dm` and `test_each_burst_of_a_bright_train_gives_a_candidate`

### A small rise in gain hides a burst in a later, clean block

- **Kind.** Lost data. It breaks P232. K130 excuses a miss only while `whiten` clips, though bursts.md does state the rule that causes this one.
- **It takes** plain use: `gains` go from 1 to 1.1 at spectrum 1250.
- **What happens.** A burst of over 15 standard deviations sweeps from 1620 to 1700. The whitened powers of its block have no excess. It is not printed.
- **Repeats** 3 of 3.
- **Cause.** The excess reaches the next block's trial 0 through `boxcar`'s 31 tokens of history. `Excesses::record` then charges that whole block.
- **Untried fix.** Use the `time` of trial 0, which tells where the excess was.
- **Test.** `test_science_after_a_rise.py::test_a_burst_in_a_clean_block_is_found_after_a_small_rise_in_gain`

## Tests

- [test_a_burst_in_a_clean_block_is_found_after_a_small_rise_in_gain](../../checks/finds/science/test_science_after_a_rise.py)
- [test_each_burst_of_a_bright_train_gives_a_candidate](../../checks/finds/science/test_science_candidates.py)
- [test_a_burst_soon_after_a_brighter_one_has_its_own_time_and_dm](../../checks/finds/science/test_science_candidates.py)
- [test_a_restarted_trigger_does_not_take_a_rise_in_gain_for_a_burst](../../checks/finds/science/test_science_trigger_restart.py)
- [test_a_restarted_trigger_does_not_lose_a_burst_that_follows_a_rise_in_gain](../../checks/finds/science/test_science_trigger_restart.py)
