# C97: A source that had to scan again could take its slice back from its successor

## Who found it

An independent test of storage at d8f0b98b, by reading.

## How it showed, and its cause

A new source scans again if it cannot fetch a found block for 3 s, as after a pause, or if the controller tells it to. It did so by opening the slice afresh.
If its view did not yet show a successor, that ended the successor. It was shown on the source's state machine, and not on real processes.

## Fix

It asks for a renewal, which the controller grants only to the newest incarnation. d8f0b98b's controller does the same.

## Tests

`a_source_that_must_scan_again_before_it_begins_succeeds_only_itself` in [renewal.rs](../../crates/protocol/src/client/source/renewal.rs)

## Cost

A source that is declared absent while it adopts no longer undoes that by scanning again.
