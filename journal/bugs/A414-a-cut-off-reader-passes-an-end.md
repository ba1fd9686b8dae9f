# A414: A reader that was cut off with a node read past its output's end

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes. It had been listed as a limit that takes two faults, but takes one.

## How it showed, and its cause

Each node checked an end by its own view. One that was marked down had missed the fence. When its links healed, it fetched blocks from the others and served its reader before it had the new view.

## Fix

Every receipt and answer names the view with the last end that its sender has heard of. A node or a reader that lacks that view hands on no output until it has it: [Where an output meets its heir](../handovers.md).

## Tests

- `a_reader_that_was_cut_off_with_a_node_does_not_pass_the_end` in [ends.rs](../../crates/sim/tests/main/orders/ends.rs)

## Cost

Protocol: one more number in each answer and receipt.
