# A131: A user's 1 was taken for some samples that a feed had stored as missing

## Status

Fixed. It was a remainder of [A123](A123-flags-that-were-fed-ahead.md).

## Who found it

The author of [flags in blocks](../flags-in-blocks.md) foresaw the first case. An independent test staged both at 0532dc5c. They were still there at 9b409efb.

## How it showed, and its cause

It breaks P220, and the manual's rule that a user's source refuses such a 1. In both cases the user sends a flag that is false, and the check in [ahead.rs](../../crates/client/src/flags/ahead.rs) misses it.

- **A user takes the flags from a feed that is still at work.** The user's source reads the samples' flags once, when it opens. A paused feed woke, and stored 15 to 200 more frames of a damaged VDIF file before it heard that it had lost the flags.
  The user's ones stood for its losses in 4 of 4 runs, whether they were sent before or after those samples.
- **A feed ends within a stretch that has a loss, and the user's samples complete it.** A stretch has the flags of its last token. That has none, so the check takes the stretch for real.

A paused gateway stored no loss under the user's ones in 4 runs. It exits instead, since the flags are ahead of the samples.

## The fix

- **A 1 waits for its samples while a loss may still come.** That is so if the slice is open, and its record has an unfinished feed or a gateway. The user's source then reads the blocks again for each 1 beyond those that it has read, and refuses it if its samples are not stored.
  Nothing is fenced, and there is no timer. A user's own source of samples fences the feed and abandons its file, which lifts the rule.
- **A feed looks at the flags' source after it has written its record,** and ends if that is another's. The user's source reads the record after it has opened, so one of the two sees the other. No test stages this race.
- **A stretch whose last token has no flags is missing wherever an earlier token is,** in whichever frame that lies. This also holds for a stretch that is only begun when the user's source opens.

## What it costs

- A feed marks all of an unfinished stretch as missing, so a true 1 for that stretch is refused too.
- A record does not say that its gateway is gone, or that an unfinished file has no flags. A 1 that is sent ahead of its samples is refused there too, and one that follows them waits for an inventory poll. That needs a controller, is not bounded by the `timeout` of Python's `send`, and was not timed.
- Python's source keeps a frame that was refused, and offers it again at the next call. To send other flags in its place, the user opens the source again.

## Options that lost

These were only argued.

- The user's source could fence the samples. It cannot tell the feed from the user's own source of samples, and would end a fill.
- A feed could open both its sources with one secret, and the leader could fence all sources of a secret when one is taken. That changes the controller.

## Not checked

- A slice's first gateway that is paused between opening its sources and writing its record does not make the feed's second look.
- Blocks that a killed source left beyond a gap are not read, once the user's source of samples has abandoned its file. The user can only pass them by sending the same zeros.

## Tests

[test_flags_taken_over.py](../../tests/ingest/test_flags_taken_over.py)
