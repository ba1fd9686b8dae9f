# A262: Frames that are given up could lengthen a stream

## Who found it

A sweep of drawn faults beside a double loss, when [a run began to outlive lost input](../lost-input.md).

## How it showed

A source dies with the holders of its last blocks, near the end of its stream. Once the input is given up, readers get tokens beyond the end of what was sent.
In 128 runs that lost three of six nodes around the end of a stream, 10 did so.

## The cause

The next frames that were dealt to a lost node were given up, since they might have been acknowledged. Nodes then served their zeros at once, to requests that stood ahead of the input. The end was not known by then.

## The fix

Only frames that are known to have been sent are [given up](../unproven-ends.md). The last of them may have been sent only in part, so nodes serve zeros only as far as the view says that their source has got.

## Tests

`frames_that_are_given_up_do_not_lengthen_the_stream` in [lost.rs](../../crates/sim/tests/main/lost.rs)
