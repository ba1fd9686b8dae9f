# A31: a source's other bytes were acknowledged, where a stray had been freed before it was compared

## Status

Fixed.

## How it showed

Found by a sweep of the simulator, in seed 7312294 of abf35205.

An earlier life of a source had left strays: blocks beyond a gap. Its successor filled the gap, and then sent other bytes for the strays' tokens. They were acknowledged, and should have been refused (P26).
The position kept the strays' content, and all readers agreed on it.
The same happened to any input that had been released: `feed --at 0` with another file succeeded.

## Cause

The successor was still fetching a stray to compare, from a node that had just been cut off. With the gap filled, the strays' outputs were confirmed, and the strays freed. Tokens of a freed frame were taken unseen.

## Fix

A writer fetches each stray anyway, to adopt it. It now keeps those bytes until its caller has passed them. All other released tokens are refused with `Released { end }`
(`client/source/released.rs`). A feed skips them if its log shows that they are its own, or if it is given `--skip-released`. See [released-input.md](../released-input.md).

## Tests

`other_bytes_are_refused_although_the_stray_has_been_freed` and `released_tokens_are_never_acknowledged_but_may_be_skipped` in `client/source/writer.rs`, and `tests/ingest/test_released.py`.
The simulator and the benchmark's forger no longer excuse an acknowledgement below the floor.

## Cost

A source holds its strays in memory for longer. They are at most what its predecessors had not had acknowledged.
`feed --at` refuses an honest repeat of released samples too, unless it begins with the file that was fed last.

## What was tried and failed

The first fix kept only the checksums of freed strays. A checksum cannot judge a part of a stray, and it did nothing for other released input.

## Attacks

On the first fix, by an independent tester, on real processes.
The bug was staged on real processes, with strays that were read and freed before their tokens were sent again: a frame of other bytes was acknowledged before the fix, and refused in three of three runs after it.
The same bytes, whole or in flushed pieces, were accepted in six of six runs, and three fills around strays gave exact output.
Other bytes for only a part of a freed stray, followed by a flush, are still acknowledged, in three of three runs.
