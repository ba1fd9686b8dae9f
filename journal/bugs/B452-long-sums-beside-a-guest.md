# B452: Once a run had had a guest, one lost frame cost a backlog of long sums

## Who found it

An independent check of the promises under load at 572a65b0.

## How it showed

A program with no state summed 20 frames, and only its first frame was lost. Beside a guest, all ten sums of the backlog were withheld, and every later one was marked.

## The cause

A long stage is rewritten into a running total, which is state. Touches were therefore worked out on the graph as it was written, but every amendment drops that graph, and a very long firing never has one.

## The fix

[touches.rs](../../crates/protocol/src/model/touches.rs) always uses the graph that runs. It knows a total by its reader, and passes a loss on only to the end of that window.

## Tests

[test_losses_beside_guests.py](../../tests/storage/test_losses_beside_guests.py)

## Cost

None.
