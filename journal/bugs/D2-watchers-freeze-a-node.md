# D2: `watch` could freeze a node, or keep it busy

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

30,000 requests for slivers of a packed block stopped output for over 15 s. 300,000 requests that were set aside kept a node 82 to 95% busy.

## Cause

A client was charged only for the bytes that it was sent. Each event went through all the requests that it concerned, in one turn of the event loop.

## Fix

Each right has token buckets for the bytes that are unpacked for it, and for looks at its standing requests (`node/effort.rs`). A request that cannot be paid for waits.
If an event has passed over some of a client's requests, all of them are reviewed later, a few at a time (`node/serve.rs`).
Watchers have at most four blocks read from the disk at once, since a subscriber's read would queue behind theirs.

Dropping a client's requests when its link ends is still done in one turn. It takes about as long as receiving them did.

## Tests

Two tests in `tests/security/test_watch_right.py`, and unit tests in `node/effort.rs`, `node/clients.rs` and `node/serve.rs`. The limit on reads has no test.

## Cost

Each node unpacks at most 256 MB a second for a watching right, which can slow a `dump` of some of a source's antennas, and 1 GB a second for `read`. Whole blocks are not unpacked, and members have no limit.

## What was tried and failed

Nothing.

## Attacks

Cutting a few antennas out of a plain block or a result is not charged for. Watchers that did so kept each node about 50% busy, which was as much as the attacker could read, and output kept its rate.
Only the allowance for unread answers bounds one turn of it, so a faster attacker may slow a node that has no time to spare.
Not run: a `dump` against the cap on unpacking, and dropping a million requests. By reading, the caps only delay a request.
