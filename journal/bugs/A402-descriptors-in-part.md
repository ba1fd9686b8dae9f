# A402: A sender whose new descriptors came in part was misread

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

A sender changed its layout, and said so in two packets, of which one was lost. All its later samples were flagged as real. Unread descriptors were heeded only if the sender had never been described.

## Fix

See [A sender's standing](../standing-of-senders.md). If no gateway hears any packet of the change, or a refusal dies with a gateway that reached no node, nothing shows it.

## Tests

[test_standing.py](../../tests/gateway/test_standing.py)

## Cost

Each such loss salvages the sender until its next whole descriptors, unless a linked gateway has heard them.
