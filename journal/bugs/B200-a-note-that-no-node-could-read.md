# B200: A source found no handover note while reads failed on every node

## Status

Fixed.

## How it showed

One of 500 drawn seeds with moves and handover notes failed. It needs no move. All nodes had restarted, and every read failed for some seconds. A source that opened then was told of no note.
A gateway keeps the senders that it refuses there, so its successor could have taken their samples again.

## Cause

A node puts a block that it cannot read in quarantine. Its answer to a scan listed such blocks of input, but not such a note.

## Fix

The node names the note and sends no bytes. The source repeats its scan while the newest note that was named has not been read anywhere.
Having the node hold its answer back was simpler, but then one bad sector would delay a takeover by the ten seconds that it takes to judge a block damaged.

## Tests

`a_scan_waits_for_a_note_that_no_node_can_read_for_a_while` in [handovers.rs](../../crates/sim/tests/main/handovers.rs). Without the fix it fails in 4 of 4 seeds.
