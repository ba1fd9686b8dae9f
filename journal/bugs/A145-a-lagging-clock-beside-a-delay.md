# A145: A lagging clock was believed once the rest of the array was delayed

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The manual stated it as a limit at first.

## How it showed

Two clocks of five lagged by 1 s. The array was then held up for 2 s, and 460 of their earlier packets came into a dump. While a delay of about the lag lasted, their packets were also flagged as real.

## Cause and fix

See [Clocks that lag](../clocks-that-lag.md).

## Tests

[lagging.rs](../../crates/gateway/tests/main/lagging.rs), and [test_lag_beside_a_delay.py](../../tests/gateway/test_lag_beside_a_delay.py) on real processes.
