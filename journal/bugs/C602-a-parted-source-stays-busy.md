# C602: A Python source that had left its `with` block inside a frame was never filled

## Who found it

An independent test of the mend of A261, before its release.

## How it showed

It reported itself busy for ever, so `fill_after` never acted, and output stopped.

## The cause

The end of the block made it part, and a source that has parted no longer runs its writer, which is what finds out that it is idle.

## The fix

That of [C628](C628-a-source-after-its-with-block.md): it parts only when it is dropped. A Rust source that is kept after `leave` still behaves so. [The bound](../the-bound.md)'s commit mends that too.

## Tests

[test_after_a_with_block.py](../../tests/ingest/test_after_a_with_block.py)

## Cost

None.
