# B46: A replaced or filled source was told that samples were acknowledged which no node took

## Who found it

An independent test of storage at d8f0b98b.

## How it showed, and its cause

While a renewal was unanswered, `Source::take_over` skipped its check for a later incarnation. The writer ran on, and took the floor, which rose over its successor's tokens, for its own acknowledgement. `flush` returned for 320 tokens that were not in the stream.

## Fix

The check is always made. Only the next incarnation with the source's own secret is excused. The writer still counts what the floor has passed as acknowledged, which rests on that check.

## Tests

[test_replaced_source.py](../../tests/ingest/test_replaced_source.py)

## Cost

None. Speed was not measured.
