# A60: A guest counted the time of tracking from its own start

## Who found it

An independent test of live changes, and one of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

`tracking.toml` replaced itself 66 s into a run, and its beam kept 2% of its power. `calibrate`, called 30 s into a run, left 9%.

`DelayModel::evaluate` took the time from the number of the firing, and a guest's firings count from zero. The epochs in its table are positions of the run.
The bits were those of the guest run alone, so no comparison with the reference could show it.

## Fix

`Graph::on_run_clock` tells each stage of a guest where in the run it begins. The coarse delays change at the run's spectra too, so a program that replaces itself has the bits of an unbroken run.
Kernels are now cached by a guest's start as well as its id, since a guest that is proposed again starts later. [The decision](../one-clock.md) has the other options.

## Tests

[test_one_clock.py](../../tests/guests/test_one_clock.py) judges by a simulated source. [test_stored_data.py](../../tests/upgrades/test_stored_data.py) goes on with a tracking replacement that d8f0b98b stored.

## Cost

A guest with `max_delay` is refused until the cluster is at version 30. One that joined earlier keeps its old clock until it is replaced. Speed was not measured.
