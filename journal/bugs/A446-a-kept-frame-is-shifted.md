# A446: Acknowledged samples of a kept frame were replaced by shifted ones

## Who found it

An independent test of the input path at 572a65b0. It took no fault.

## How it showed

A program has two inputs and `--keep`. One slice of the first input is closed inside a frame, and the second input goes on. The other slice is then fed further, from another host.
Its new tokens were stored as if they began at the start of that frame. Repair copied that block, and `dump` gave the right samples or the shifted ones, by which node it asked.

## The cause

A source goes on without the frames that are kept only for dumps, if they are not whole. It took a frame that was short because the stream had got no further for such a one, and dropped what its scan had found of it.
The writer then had nothing to join the caller's tokens to, and did not check that its block began at the frame's start. A node that lacks the old block does not compare a member's.
A fill of that slice wrote zeros over the same start.

## The fix

A frame counts as gone only if tokens of it are known to have been sent, and were not found. Its start can still be gone, if both holders are away. The writer then stores nothing for that frame:

- A caller that goes on inside it is refused, and told to bring a holder back.
- One that repeats it is refused as for released tokens, since nothing is there to compare.
- A filler passes over it.

To acknowledge the rest of such a frame and drop it would keep the source going. We did not, since the holders may return, and a dump would then lack acknowledged samples.

## Tests

The three tests of a kept frame in [writer/tests.rs](../../crates/protocol/src/client/source/writer/tests.rs).

## Cost

None without a fault. With both holders of that one frame away, a source that would go on inside it is refused.
