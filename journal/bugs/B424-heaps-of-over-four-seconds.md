# B424: Zeros did not wait for heaps of over 4 s

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

If one antenna sent each packet at once and the others each heap when it was complete, zeros took the start of every heap. The wait was capped, so that one stray packet could not stop the output.

## Fix

The cap rises to the length of any two heaps in a row of one antenna, neither of them early. The other cases that were listed with it, a steady delay, a lone late antenna and a constant signal, [have twins](../twins-at-the-gateway.md).

## Tests

[long_heaps.rs](../../crates/gateway/tests/main/long_heaps.rs), [twins.rs](../../crates/gateway/tests/main/twins.rs)

## Cost

None.
