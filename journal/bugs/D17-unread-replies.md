# D17: replies that many connections left unread had no common limit

## Status

Fixed.

## How it showed

Found by [the check of the rights](../rights-check.md).

A caller with `feed` posted 16 large notices, and asked for them on hundreds of connections that read nothing. The controller grew to 1.2 GiB in 20 s.
With unread views and small answers, a node of 128 MiB reached 144 MiB.

## Cause

The limit for a right was looked at only when a client that was 64 KiB behind was sent more. But such a client is not listened to, and so is sent no more.
What waited in encrypted form, up to 256 KiB a link, was not counted at all. And one batch of questions could have a node encode its whole view 256 times.

## Fix

- While a right is over its limit, each of its links whose socket is full, and that has more than an equal part unread, is cut off (`net/src/outbox.rs`). A controller waits a second first, as one view for every caller can take it beyond the limit.
- A client's bytes count as unread until the socket has taken them.
- A node sends each right at most 16 MB of views and deals a second. Whoever gets no answer asks again.

## Tests

`many_clients_that_each_leave_a_little_unread_are_held_to_the_same_limit` in `net/tests/main/quotas.rs`, and `a_flood_of_questions_does_not_have_the_view_encoded_without_end` in `node/tests.rs`.
The counting of encrypted bytes has no test of its own.
Each test was seen to fail with its part of the fix switched off.

## Cost

A slow client can be cut off with less unread than before, if its right is over the limit. The controller still holds what it can encode in that second: it peaked at 489 MiB under the same attack.

## What was tried and failed

Nothing.

## Attacks

Only read, by a second reader. A slow reader is cut off only while its right is over the limit, and with more than 16 KiB of small replies unread. Bodies of over 2 KiB do not count towards that.
A crowd of honest readers on slow links can reach it. They dial again, and lose only time. A view or a deal that is not sent is asked for again.
