# A48: packed samples were unpacked against what their headers said

## Status

Fixed for the submitted program's stages of the kind `unpack`. A guest's, and written stages, are not checked.

## How it showed

Found by an independent tester. A token `u8[antenna, byte]` took VDIF of any bits, complex or real, from files and from a gateway. `unpack` then made noise of it with no error. Its defaults, `big` and `signed`, are both wrong for VDIF.
A layout's `bits` could also differ from those of `unpack`, and packed heaps with `order = ["time", "pol"]` were parted by bytes.
The token that the manual gives for two-bit VDIF, `u8[antenna]`, was refused.

## Cause

Readers saw only the token, which says nothing of what its bytes mean.

## Fix

`retune_stages::expected_of` finds the stages that unpack an input. File readers and layouts get that as `Expected`, and name the arguments that would fit.
`u8[antenna]` is taken only if the program unpacks it. Otherwise a slip for `i8` would give packed bytes.

## Tests

`test_vdif_is_refused_if_the_program_would_unpack_it_wrongly` in `tests/formats/test_recorded_edges.py`, and its siblings there and in `tests/gateway/test_layout_edges.py`.
