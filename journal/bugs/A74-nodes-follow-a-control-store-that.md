# A74: Nodes follow a control store that has gone back, after 64 more terms

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

Nodes refused a store that was put back from a copy, but joined it after 100 more starts of its controller. Two readers then disagreed on 32,768 of 40,960 tokens. `TermHistory` kept 64 terms, and accepted any head older than those.

## Fix

A forgotten term leaves a tombstone, which no head matches. Terms that no node has seen are forgotten first, so a crash loop while the nodes are away does not shut them out. [The design](../trusting-the-control-store.md) has the other options.

## Tests

[term_history.rs](../../crates/protocol/src/model/view/term_history.rs), [test_rolled_back.py](../../tests/storage/test_rolled_back.py)

## Cost

A node that misses about 280 terms in which other nodes took part is refused, and needs an empty folder. That is half as many if terms without nodes come in between. From the 65th term on, nodes wait for one more commit at each election. Terms that an earlier release dropped still cannot be checked.
