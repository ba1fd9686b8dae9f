# A31: a source's other bytes were acknowledged, where a stray had been freed before it was compared

## Status

Fixed. It was not staged on real processes.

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

`other_bytes_are_refused_although_the_stray_has_been_freed`, in that file, which fails without the fix. The seed passes.

## Cost

None.

## What was tried and failed

Nothing.
