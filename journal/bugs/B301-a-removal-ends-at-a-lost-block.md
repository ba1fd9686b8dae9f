# B301: A plain `remove` could end an output at a lost block, before input that was acknowledged

## Who found it

The sweep of drawn faults beside a double loss, once it had sources die with the nodes. Ten of 700 seeds showed it.

## How it showed

A source died with two holders. A `remove` without `--discard-unread` then ended its output at the first lost block, although later blocks were acknowledged and still there.

## The cause, and the fix

The inventory poll took the first gap for the end of what was acknowledged. It now passes over frames that are given up, and gives no answer while [a source's end is unproven](../unproven-ends.md) and not yet given up.
Fresh seeds showed two more causes. The poll went on without one live node, although the loss had left single copies, and it left out the given-up frames at the end that a reader had used.

## Tests

`a_run_outlives_two_or_three_lost_nodes_among_drawn_faults` in [lost.rs](../../crates/sim/tests/main/lost.rs), and `a_poll_passes_over_what_was_given_up_but_does_not_count_it` in `inventory_poll.rs`.
