# D19: the ballots of many sources took a juror beyond its memory

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

A caller with `feed` opened 1,500 sources, and had 256 frames of each put to the vote. A node of 128 MiB grew from 101 to 183 MiB.

## Cause

A juror remembered 256 frames of each source, and voted far beyond the limit of ingress, which is all that memory is planned for.

## Fix

Once it remembers as many blocks as a right may have standing requests, it votes only for frames before the limit (`node/juror.rs`). It answers the others with no vote, and they are asked again.

## Tests

`many_sources_cannot_fill_a_juror_with_ballots_beyond_the_limit` in `node/tests.rs`.
Each test was seen to fail with its part of the fix switched off.

## Cost

With that many blocks open, a source that hears of a new limit before its jurors waits until they have too, which is up to one beat.

## What was tried and failed

Nothing.

## Attacks

Only read, by a second reader. An honest source puts only frames before its own limit to the vote, and rounds that as the juror does. So however many sources there are, only a juror with an older view refuses, and it is asked again after 20 ms.
