# A146: If half of the clocks were wrong alike, they could be believed for good

## Status

It is fixed.

## Who found it

An independent tester, with [random faults on real processes](../one-verdict-for-each-heap.md#an-independent-test). The manual stated it as a limit at first.

## How it showed

After one delay of the array, the wrong half was believed until the end, and the right half was doubted. A gateway that started with no earlier clock believed both.

## Cause and fix

See [Clocks that lag](../clocks-that-lag.md).

## Tests

[lagging.rs](../../crates/gateway/tests/main/lagging.rs), and [test_lag_beside_a_delay.py](../../tests/gateway/test_lag_beside_a_delay.py) on real processes.
