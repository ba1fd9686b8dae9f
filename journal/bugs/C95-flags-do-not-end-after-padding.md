# C95: A close succeeds, but the flags of a slice that was padded from `.npy` never end

## Status

Open. The fix that is suggested below is untried.

## Who found it

A later test of the fixes of `feed --close`, on real processes.

## How it showed, and its cause

One slice was fed 20 VDIF frames, and the other 10 and then as many zeros from `.npy`. A bare `feed --close` of each succeeded and said nothing.
The reader of the flags still waited after 15 s, though [the manual](../../docs/clients.md#feed) says that flags end with their samples. Nothing is lost.

A `.npy` file makes no flags, so they stay open at token 10. Feeding the other 10 to `arrived` with `--close` let the reader end.

## Fix

Refuse to close samples whose flags are behind them, and name the command that feeds the rest.

## Tests

- [test_the_flags_end_when_a_padded_slice_is_closed](../../checks/finds/remainders/test_remainders_padding.py)
