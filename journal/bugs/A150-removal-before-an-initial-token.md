# A150: A plain removal could end an output before a token that its reader had

## Who found it

The simulator, once sending unasked had changed the timing of one seed. It was not seen on real processes.

## How it showed, and its cause

An output's first tokens may need no input, as when a loop begins with an initial token. A node serves those as soon as they are asked for.
But they lie just after their program's start, so the leader took none to be finished while the input stood exactly there. A plain `remove` then ended the output with no tokens, although its reader had one.

## Fix

Once the input has reached a program's start, a plain `remove` ends such an output no earlier than the next frame.

A `replace` at that very position became [A516](A516-a-token-of-a-cancelled-scan.md), whose fix also covers a removal while the input is just short of the guest's start.

## Tests

`a_plain_removal_lies_beyond_the_tokens_that_need_no_input` in [endings.rs](../../crates/sim/tests/main/endings.rs)

## Cost

None.
