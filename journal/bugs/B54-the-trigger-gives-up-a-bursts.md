# B54: The trigger gave up a burst's voltages, or released them before it had saved them

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

With the controller dead for 20 s, a candidate was printed with no files and confirmed. A dump's client gave up after 15 s, and every error was final.
A trigger that caught up confirmed the outputs in which a sweep began, since they had no hit yet, and the nodes freed those samples.

## Fix

A dump waits for the controller. One that fails is tried again, and holds its samples meanwhile. The subscription stays before every sweep that is open or yet to come.
When full disks force it on, the likely candidates are dumped first. [The design](../candidates.md) has the reasons.

An independent test of this fix found that the trigger left its last scores unconfirmed when their guest failed, which stopped the host once the disks were full. It now confirms them ([test_trigger_of_guest.py](../../tests/clients/test_trigger_of_guest.py)).

## Tests

[test_trigger_dumps.py](../../tests/clients/test_trigger_dumps.py)

## Cost

Up to about three sweeps of input are held. A restart may repeat more candidates. Speed was not measured.
