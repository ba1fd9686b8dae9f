# A261: A successor wrote over acknowledged tokens that the leader never heard of

## Who found it

A sweep of drawn faults beside a double loss, when [a run began to outlive lost input](../lost-input.md).

## How it showed

A source died, both holders of its last blocks lost their disks, and the leader had not heard that those blocks were acknowledged. The successor found fewer tokens than were acknowledged, and nothing was withheld.
If it sent other bytes, a reader that had the first outputs disagreed with later readers. That needed neither `give-up` nor `forget --accept-loss` if the nodes came back with empty disks. Five of 400 drawn seeds showed it.

## The cause

No node that survives tells of those tokens. Giving up guessed them from the deals, but only if something known was missing too, or two hosts were down.

## The fix

[Unproven ends](../unproven-ends.md). The successor waits for the input to be given up, what connected readers have had is withheld, and any other reader is told which of its tokens are void. The guess is deleted.

## Tests

In [lost.rs](../../crates/sim/tests/main/lost.rs), `a_successor_does_not_write_over_tokens_that_were_acknowledged_while_no_controller_ran` and those after it.
On real processes, [test_unproven_ends.py](../../tests/storage/test_unproven_ends.py).
