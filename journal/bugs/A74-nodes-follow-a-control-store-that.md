# A74: Nodes follow a control store that has gone back, after 64 more terms

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

Nodes refused a store that was put back from a copy, but joined it after 100 more starts of its controller. Two readers then disagreed on 32,768 of 40,960 tokens. `TermHistory` kept 64 terms, and accepted any head older than those.

The first fix shut out nodes and clients that missed 280 terms in which another node took part. An independent test at 4987c335 found that.

## Fix

A forgotten term leaves a tombstone, which no head matches. Terms that no node has seen are forgotten first, so a crash loop while the nodes are away does not shut them out. The store also has a *bookmark* for each node, source and reader: the term in which it was last heard. The term furthest from all bookmarks goes next. [The design](../trusting-the-control-store.md) has the other options.

## Tests

[term_history.rs](../../crates/protocol/src/model/view/term_history.rs), [tests.rs](../../crates/protocol/src/controller/tests.rs), [test_rolled_back.py](../../tests/storage/test_rolled_back.py)

## Cost

The list is still bounded, so nodes that left in more than about 140 different terms cannot all be kept. Bookmarks are stored from cluster version 30, and not for viewers or commands. Whoever has none is refused after about 280 terms. From the 65th term on, nodes wait for one more commit at each election. Terms that an earlier release dropped still cannot be checked.
