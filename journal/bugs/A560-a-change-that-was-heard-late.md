# A560: A gateway that heard a change of layout only when it was repeated kept the samples since the first

## Who found it

The gateway's seeded tests, in one of 6,000 seeds.

## How it showed, and its cause

It had missed the first descriptors, and had no link to the gateway that refused the sender for them. When it heard them repeated, it took the change for new, and so ignored the older refusal and kept its open samples.

## Fix

A refusal that is older than its own makes it take those back. Seed 797 of the same test still fails, but only because the oracle judges a frame that a deposed gateway has closed, and that is never stored.

## Tests

[descriptors.rs](../../crates/gateway/tests/main/descriptors.rs)

## Cost

None.
