# B54: The trigger gives up a burst's voltages, or releases them before it has saved them

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

### The trigger gives up a burst's voltages if the controller is away for 15 s

- **Kind.** Lost data. It breaks P11, P37 and P42.
- **It takes** one ordinary fault: the only controller is dead for 20 s, and a burst comes meanwhile.
- **What happens.** Input and scores go on. The trigger finds the burst, fails its dump with `no leading controller answers`, prints `"files": []`, and confirms it.
  It never tries again. The nodes held the samples all the time: `dump` gets them afterwards, with `--keep 600`. The trigger does warn.
- **Repeats** 4 of 4. It also came by itself in 2 of 4 runs with random faults.
- **Cause.** `Dumper::start` in `crates/cli/src/commands/trigger.rs` makes a new `Client` for each slice of each dump, and a new client needs a controller. `report` takes any error as final.
- **Untried fix.** Make the slices' clients once, at the start. Try again after any error but "released".
- **Test.** `test_science_lost_voltages.py::test_a_burst_is_saved_although_the_controller_is_dead_for_20_seconds`

### A trigger that catches up releases a sweep before it saves it

- **Kind.** Lost data. It breaks P11 and the first sentence of P234. K36 and K129 excuse a lack of room, but here the disks had room, and the trigger itself lets the samples go.
- **It takes** one ordinary fault: the trigger is dead for longer than `--keep`.
- **What happens.** Its subscription holds all the input while it is away. After the restart it confirms the outputs in which a sweep begins, since they have no hit yet.
  The nodes free those samples, and the dump then fails with `has been released`. The `--keep` was longer than the trigger asks for.
- **Repeats** 4 of 4, with two bursts close together and each sync of a dump delayed by 0.6 s. It is a race: with bursts far apart, 1 of 5 was lost in two runs, and that one with no delay.
- **Cause.** `CandidateFinder::first_needed`, as in 2. It covers the scores of an open cluster, but not the samples of its sweep.
- **Untried fix.** That of 2.
- **Test.** `test_science_lost_voltages.py::test_a_trigger_that_catches_up_does_not_release_a_sweep_before_it_has_saved_it`

## Tests

- [test_a_trigger_that_catches_up_does_not_release_a_sweep_before_it_has_saved_it](../../checks/finds/science/test_science_lost_voltages.py)
- [test_a_burst_is_saved_although_the_controller_is_dead_for_20_seconds](../../checks/finds/science/test_science_lost_voltages.py)
