# A52: only `feed` checked headers against the declared band

## Status

Fixed.

## How it showed

Found by an independent tester. `run` and `reference` read a falling filterbank into an input that was declared as rising. `whiten` takes its order from the band, so a search would see the channels upside down.
A gateway took VDIF frames of a lower sideband for an upper one.

## Cause

The check was written in `feed`, on the belief that the band gives only labels.

## Fix

`run` and `reference` make the same check. A gateway salvages frames whose sideband is not the declared one.

## Tests

`test_commands_with_no_cluster_check_files_against_the_declared_band` in `tests/formats/test_recorded_edges.py`, and its siblings there and in `tests/gateway/test_layout_edges.py`.
