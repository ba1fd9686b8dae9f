# C104: A source with only the right to feed waits while it is cut off from most of its jurors

## Status

Open. Nothing is lost, and the source goes on when the links are back.

## Who found it

An independent reading of what the fix of [C44](C44-jury-lost-to-one-fault.md) had left.

## How it showed, and its cause

In the simulator, a source lost its links to three nodes of five for 20 s. Output was 20.4 s late, against 1.7 s for a source that is a member.
Each block needs the votes of most jurors, and the source asks them itself.

## Fix

None was built. A new jury would not help, since its recovery scan must hear all hosts but one.
A node that the source reaches could carry its ballots and the votes, which needs new messages. Across a true partition no fix is possible, since the other side could vote for other bytes.

## Tests

`a_source_goes_on_while_it_is_cut_off_from_most_of_its_jurors` in [juries.rs](../../crates/sim/tests/main/juries.rs) is marked.
