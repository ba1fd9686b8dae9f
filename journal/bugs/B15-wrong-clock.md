# B15: one digitiser with a wrong clock zeroed all the others

## Status

Fixed. A digitiser that is the only one heard for a whole minute, and that nobody has contradicted, is still believed: it cannot be told from the last survivor after an outage.
Only a trusted time of day could do that: never to believe it would lose the samples of that survivor.

## How it showed

Found by the review of a789985, in its part on the clients.

One of eight was 42 s ahead, and started 0.15 s before the rest. The gateway settled 42 s of zeros, and dropped the heaps of the other seven as late.

## Cause

The clock was the median of the digitisers heard lately, which may be one, and it never goes back.

## Fix

Only a quorum moves the clock at will: half of the slice's digitisers, and at least two. Fewer move it at their own pace, less any jump that they have made, and less their lead over the last quorum (`spead/clock.rs`).

Three siblings were mended too. One of two digitisers that fell far behind held up the other. A stray heap in a silence settled up to 16 heaps of zeros before it.
And a few packets that announced huge heaps pushed out all heaps that were half there.

## Tests

`..._wrong_clock_...` in `tests/gateway/test_gateways.py`. Five tests in `crates/formats/tests/main/spead.rs` failed before: two of a wrong clock, and one for each sibling. Another shows that the last digitisers still keep the stream going.

## Cost

After an outage or a restart with fewer than half of the digitisers alive, output waits for five times `--wait`, or for a minute if only one is left, and a small buffer may overflow meanwhile.
With other slices to follow, it waits for a second.

## What was tried and failed

Nothing.

## Attacks

A wrong clock that is alone in its slice misled the gateway of another slice: [B25](B25-a-neighbours-wrong-clock.md).
