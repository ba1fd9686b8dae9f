# C45: a running source failed if the ledger had forgotten its renewal

## Status

Fixed. It came with the fix of [A22](A22-two-faced-source.md), and was found by reading.

## How it showed

Found by an attack on the fix of [A22](A22-two-faced-source.md).

A source that had begun raised "the outcome is unknown", against P42, and its buffer was lost. It takes about 2,000 requests of sources between a request and its second sending.
A thousand sources that all renew after a power cut make that many, and so can one caller with the right to feed.

## Cause

A source that had begun used to make only requests that need no ledger. A renewal and its adoption do need it.

## Fix

The view says whether a renewal has acted, since it has the hash of the opener's secret. After an adoption with an unknown outcome, the source renews again (`source/renewal.rs`, `source/opening.rs`).

## Tests

Two unit tests in `source/renewal.rs`. Both fail without the fix.

## Cost

None.

## What was tried and failed

Nothing.

## Attacks

A second reader found nothing, by reading. A sibling is left: a renewal is refused if the view's sources are full, which takes over a thousand of them (K39).
