# A50: a gateway guessed a forgotten `--origin` or `--timestamp-step`

## Status

Fixed. If the gateway with no `--origin` starts first, the others can only warn, since slices may have counters of their own.

## How it showed

Found by an independent tester. One slice had `--origin 640`, and another was started with none. It took 0, which puts its samples 640 positions late. That is too little for the array clock to see.
A gateway that was started again without its `--timestamp-step` took 1.

## Cause

Only the slice's own note was read, and that had only the origin.

## Fix

A new slice with no `--origin` is refused if another has an origin other than the default. The note has the step too, unless it is 1, so older notes keep their meaning.

## Tests

`test_a_forgotten_origin_or_step_is_refused` in `tests/gateway/test_layout_edges.py`.
