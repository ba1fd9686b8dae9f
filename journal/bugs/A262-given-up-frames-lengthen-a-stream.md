# A262: Frames that are given up can lengthen a stream

## Who found it

A sweep of drawn faults beside a double loss, when [a run began to outlive lost input](../lost-input.md).

## How it shows

A source dies with the holders of its last blocks, near the end of its stream. Once the input is given up, readers get tokens beyond the end of what was sent.
In 128 runs that lost three of six nodes around the end of a stream, 10 did so.

## The cause

The next frames that were dealt to a lost node are given up, since they may have been acknowledged. The end is not known by then, and the successor goes on after them. No fix was tried.

## Tests

`frames_that_are_given_up_do_not_lengthen_the_stream` in [lost.rs](../../crates/sim/tests/main/lost.rs)
