# C95: A close succeeds, but the flags of a slice that was padded from `.npy` never end

## Who found it

A later test of the fixes of `feed --close`, on real processes.

## How it showed, and its cause

One slice was fed 20 VDIF frames, and the other 10 and then as many zeros from `.npy`. A bare `feed --close` of each succeeded and said nothing.
The reader of the flags still waited after 15 s, though [the manual](../../docs/clients.md#feed) says that flags end with their samples. Nothing is lost.

A `.npy` file makes no flags, so they stay open at token 10. Feeding the other 10 to `arrived` with `--close` let the reader end.

## Fix

A close is refused while flags that `feed` has made are behind their samples, and the refusal says how many to feed. That goes for `--close` with a file too, which now ends the flags.
Flags that follow from a fill or from a killed feed's record are sent instead. If another client is sending the flags, they are left to it.

## Tests

[test_padded_close.py](../../tests/ingest/test_padded_close.py)

## Cost

Such a close waits for two inventory polls more.
