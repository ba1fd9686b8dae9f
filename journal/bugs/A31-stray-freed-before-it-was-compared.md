# A31: a source's other bytes were acknowledged, where a stray had been freed before it was compared

## Status

Open in part. Other bytes are still acknowledged where nothing is left to compare them with: a part of a freed stray, and input that was released before the source came, as with `feed --at 0`.
The position keeps its first content. A checksum cannot judge a part, and to refuse such tokens unseen would refuse every honest repeat too.

## How it showed

Found by a sweep of the simulator, in seed 7312294 of abf35205.

An earlier life of a source had left strays: blocks beyond a gap. Its successor filled the gap, and then sent other bytes for the strays' tokens. They were acknowledged, and should have been refused (P26).
The position kept the strays' content, and all readers agreed on it.

## Cause

The successor was still fetching a stray to compare, from a node that had just been cut off. With the gap filled, the strays' outputs were confirmed, and the strays freed. Tokens of a freed frame were taken unseen.

## Fix

A writer keeps the labels of the strays that are freed before it has compared them, and goes by their checksums (`source/writer.rs`).
That does not stop a source that forges a checksum, which deceives only itself. Nor does it cover a stray of which a part was overruled.

## Tests

`other_bytes_are_refused_although_the_stray_has_been_freed`, in that file, which fails without the fix. Its last case, a part of a stray, is marked as this bug. The seed passes.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
The bug was staged on real processes, with strays that were read and freed before their tokens were sent again: a frame of other bytes was acknowledged before the fix, and refused in three of three runs after it.
The same bytes, whole or in flushed pieces, were accepted in six of six runs, and three fills around strays gave exact output.
Other bytes for only a part of a freed stray, followed by a flush, are still acknowledged, in three of three runs.
