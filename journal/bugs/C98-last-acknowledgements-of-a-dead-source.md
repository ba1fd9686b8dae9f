# C98: The last input of a dead source has no output until its slice is opened again

## Who found it

[The test of the standard chain through the loss of a host](../../tests/storage/test_main_job_loses_a_host.py), at 5fc04223.

## How it showed, and its cause

A source died before the leader had heard of its last acknowledgements. The program had tables, so its output stopped at the horizon. Nothing was lost, and the next source of the slice found that input.
The leader asked the nodes what they hold of a silent source only in a run with `fill_after`, and only if it trailed another.

## Fix

While any unfinished source has been silent for 2 s, the leader [asks the nodes](../../crates/protocol/src/controller/ingest/silence.rs), and counts what they know to be on two of them.
One poll would not do, since a source that is only cut off from the leader can store more later. So the question is repeated every 2 to 10 s.

These rounds do not share the state of the inventory poll that requests use. A source often dies with a node, and a poll that waited for that node would have held up the standby's.

## Tests

[test_dead_source.py](../../tests/ingest/test_dead_source.py)

## Cost

One question and one answer for each node in each round, for as long as an open slice has no source. Speed was not measured.
