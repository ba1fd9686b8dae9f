# E4: the cut lies behind a quick shard, whose heir redoes its work

## Status

Fixed.

## How it showed

Found by the review of a789985, in its parts on switches with state and on flow and memory.

In the simulator, beside a slow node, output came in a burst after the cut, and then stopped for 5 to 11 s.

## Cause

The cut was put where the slowest shard was. The quick ones had already answered a window beyond it, and the consumer kept those parts.
Their heirs had to run from the cut to there before they gave anything new. Nobody fell back on the old plan, since the new one had made a part of each token.

## Fix

The cut lies beyond all that any shard with state can have input and a request for (`controller/switch.rs`, `reach_of_state`). So the carry at the cut is made
after the cut is known, and can be [kept](E2-state-evicted-in-a-switch.md). In a backlog, a guest must start beyond that too.
After the loss of a node the cut stays early, since a stall is allowed then, and the damaged plan should go soon.

The reach is reckoned from the present window and the newest answer. If the window has just shrunk, older requests stand beyond it, and a quick shard
could pass the cut by what it does while the commit is on its way. That was not seen.

## Tests

`a_new_shard_need_not_redo_what_a_fast_old_one_has_answered` (`crates/sim/tests/main/state.rs`). Two of its 100 seeds stalled for 5 s, and 176 tasks with state ran twice.
With the fix none did either. Since then a seed has come to stall for another cause, so that part is marked as [E11](E11-overload-with-state.md). It was not staged on real processes.

## Cost

A punctual stream's cut moves by a few frames at most. Behind a backlog, a switch with state takes effect a window later, which is 2.5 s of input:
5 s if the old plan carries half the load, and 40 s if it carries a sixteenth. A switch away from a slow node, or to mend an overload, is that much later.
Since the fix of [C41](C41-cut-beyond-a-burst.md), it is no later than the quickest shard gets in 3 s.

## What was tried and failed

Nothing.

## Attacks

Only read: whatever a reader reports, the new bound lies no further than just beyond the input, where a punctual stream's cut lay before.

The fix widened `a_reader_that_trails_crosses_the_amendments_long_after_the_others` from 16 seeds to 24 and kept its least counts, which eased it. They have been raised in proportion.
Of the 24 guests, 7 are refused, each for a start that it had named: three lay behind the input, and four just ahead of it, where the rule has not changed.
