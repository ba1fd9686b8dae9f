# A1: `select`, `split` and `join` along an inner axis delivered other elements, or killed every node

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on computation.

It needed an axis of 16 or more before the stage's own. With `f32[beam=16, stokes=4, channel=4]` and `axis = "stokes"`, compiled code moved
along `channel`, with no error. With no short axis behind it, every node panicked as it prepared the plan. The reference was right.

## Cause

A move remembered its axis by its place in the shape. A compiled loop takes the long independent axes for its lanes, and traces the stage on
shapes without them, where that place means another axis or none.

The random programs never met it. Their only long axis was the first, and their moves were only along the first.

## Fix

A move keeps its axis's name, and looks it up in the shape that it is given (`stages/src/general/movement.rs`). The other general stages already went by name.

## Tests

- `exec/tests/main/axes.rs` takes every general kind of stage, and written ones, along each of three axes, with each axis short or long. Up to six random stages follow.
  Each of its 888 programs runs in one process, under every layout, and under random plans. With this fix undone it fails at once.
  A new kind of stage makes it fail until it is given arguments there.
- `tests/programs/test_computation.py`: the moves against NumPy, with `retune run` and on a cluster.

## Cost

None in the product. The new test takes about 90 s of one core.

## What was tried and failed

Nothing.

## Attacks

The telescope's six stages, which `axes.rs` leaves out, ran in the three shipped programs with each of their axes short and long, and matched the reference. `scramble` was not tried again.
