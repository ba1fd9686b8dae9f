# A123: Flags that were fed ahead called a damaged frame real

## Who found it

An independent test of c374c22e.

## How it showed, and its cause

It breaks P220, with no fault. `arrived` was fed with ones from a `.npy` file. A feed of a VDIF file with an invalid frame then succeeded in silence, and that frame's zeros were flagged as real.
The feed began its flags at the position of their source, and compared none of the earlier rows.

The same held for a fill, for the stretch that a gateway pads, and for ones that were fed after a killed feed had stored a loss.

## Fix

[Flags in blocks](../flags-in-blocks.md) do not end this by themselves, since programs read the input of flags, and a stored token never changes. So whichever comes second is refused: [ahead.rs](../../crates/client/src/flags/ahead.rs).
Only a 1 over a missing sample is refused. A 0 over a real one may be a user's mask, or a fill of the flags that ran ahead.

Two cases are left, and the manual tells users to send flags after their samples:

- On a slice whose flags were all the user's, nothing links the two inputs, so `fill_after` checks nothing. To guess the link from the name `arrived` could stop an unattended stream for good.
- A user's source of flags was checked against every fill, but only against the blocks that were stored when it opened. That was mended as [A131](A131-ones-that-no-source-has-checked.md).

## Tests

[test_flags_fed_ahead.py](../../tests/ingest/test_flags_fed_ahead.py), [test_flags_in_blocks.py](../../tests/ingest/test_flags_in_blocks.py)

## Cost

A fill of a slice with flags, and a user's source of such flags, first ask the nodes how much they hold. Flags are read only if they are ahead.
