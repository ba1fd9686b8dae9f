# A131: A user's 1 is taken for some samples that a feed has stored as missing

## Status

Open. No fix was tried. It is a remainder of [A123](A123-flags-that-were-fed-ahead.md).

## Who found it

The author of [flags in blocks](../flags-in-blocks.md) foresaw the first case. An independent test staged both at 0532dc5c. They are still there at 9b409efb.

## How it showed, and its cause

It breaks P220, and the manual's rule that a user's source refuses such a 1. In both cases the user sends a flag that is false, and the check in [ahead.rs](../../crates/client/src/flags/ahead.rs) misses it.

- **A user takes the flags from a feed that is still at work.** The user's source reads the samples' flags once, when it opens. A paused feed woke, and stored 15 to 200 more frames of a damaged VDIF file before it heard that it had lost the flags.
  The user's ones stood for its losses in 4 of 4 runs, whether they were sent before or after those samples.
- **A feed ends within a stretch that has a loss, and the user's samples complete it.** A stretch has the flags of its last token. That has none, so the check takes the stretch for real.

A paused gateway stored no loss under the user's ones in 4 runs. It exits instead, since the flags are ahead of the samples.

## What might end it

These were only argued.

- A feed could open both its sources with one secret, and the leader could fence all sources of a secret when one is taken. The user's source would then see all that the feed will ever store.
  For the user's source to fence the samples itself is not enough: it cannot tell the feed from the user's own source of samples.
- The check could count a stretch as missing if a source with flags has begun it, as a gateway does. That also refuses a true 1, since a feed marks all of an unfinished stretch as missing.

## Tests

[test_gateway_flags_taken_over.py](../../checks/finds/gateway/test_gateway_flags_taken_over.py)
