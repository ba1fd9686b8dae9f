# C119: A feed that is refused for a gap has ended the running source

## Status

Open. No fix was tried.

## Who found it

An independent test of the clients at 95b1462e. d8f0b98b has it too, with another refusal.

## How it showed, and its cause

While one feed ran to nodes that were 50 ms away, a feed of another file was refused for a gap. The first had been ended all the same, in 11 of 11 runs.
The manual says that such a refusal ends no source. A feed that was refused for its `--at` left the first running.

`Feed::open` calls `check_strays` after it has opened the slice. The opening itself makes the gap, out of the blocks that are on their way.

## Tests

[test_record_beyond_a_gap.py](../../checks/finds/record/test_record_beyond_a_gap.py)
