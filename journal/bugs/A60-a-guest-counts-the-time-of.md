# A60: A guest counts the time of tracking from its own start. A replacement's beam keeps 2% of its power, and `calibrate` leaves 9%

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, and one of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

### A replacement that tracks the sky loses its source

- **Kind:** wrong answer. **Breaks:** P231, P243. **Takes:** plain use.
- **What happens.** `tracking.toml` replaces itself at position P, with `Tracker.delays(at=P)`. That table is "good for so many seconds from position `at`".
  The new beam points where the source was at the start of the run. With P 66 s into the run, it has 2% of the unbroken run's power. Nothing is refused or noted.
  The bits do equal those of the program run alone (P136), so no comparison with the reference shows it.
- **Repeats:** 4 of 4.
- **Cause.** `DelayModel::evaluate` in `crates/stages/src/chain/tracking.rs` takes the time from the firing's number. A guest's firings count from zero.
  `Tracker.delays` gives the epoch as a position of the run. So the model is P samples behind. guests.md says that a run has one clock, and sky.md does not mention guests.
- **Elsewhere,** from the code: a guest that is added with `max_delay`, and every later `set scan2.delays=...` made as in sky.md.
- **Fix.** Count the time from the stage's origin in the run. Or move the epoch when a guest's table of delays is staged. If `Tracker` gets an argument for the origin instead, refuse a table that lacks it.
- **Test:** `test_changes_tracking.py::test_a_replacement_keeps_the_source_in_its_beam`.

### `calibrate` destroys the beam of an array that follows the sky

- **Kind.** Wrong answer. It breaks P230 and P231.
- **It takes** plain use: `tracking.toml`, and `calibrate` with the arguments of the running `channelize`, as calibration.md says.
- **What happens.** Twelve perfect receivers follow a star. `calibrate` is called 30 s into the stream. It returns without an error and sets the live table.
  The beam then has 9% of the power that it had before, which is no more than antennas with random phases give. Called at sample 0, it keeps the beam.
- **Repeats** 4 of 4.
- **Cause.** `calibrate` in `python/retune/calibration.py` passes `delays` to a guest's own `channelize`. A guest counts its spectra from zero.
  So `DelayModel::evaluate` in `crates/stages/src/chain/tracking.rs` uses the polynomials at the start of the run, for samples of 30 s later. The gains take up the fringes in between.
- **Elsewhere** (from the code, not run). Any guest or replacement that is given a table from the run's `Tracker` is off in the same way. sky.md does not say so.
- **Untried fix.** Give the guest a stated `at`, and take that from the epoch column of its `delays`.
- **Test.** `test_science_calibrate.py::test_calibrating_a_tracking_array_keeps_the_source_in_its_beam`

## Tests

- [test_a_replacement_keeps_the_source_in_its_beam](../../checks/finds/changes/test_changes_tracking.py)
- [test_calibrating_a_tracking_array_keeps_the_source_in_its_beam](../../checks/finds/science/test_science_calibrate.py)
