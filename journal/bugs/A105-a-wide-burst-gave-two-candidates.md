# A105: The leading edge of a wide burst gave a second candidate

## Who found it

An independent test of the fixes at 64b46101. No release had it.

## How it showed, and its cause

It happened to 11 of 80 bursts. An output that ends on the edge holds a narrow hit. The fix of [B74](B74-bursts-in-an-excess-are-missed.md) took that to be apart from the burst, as if none were over 32 spectra wide.

## Fix

A hit at the end of its output, whose sweep scores more in the next, is not taken to be apart from a burst of the widest boxcar. See [the numbers](../candidates.md#wide-bursts).

## Tests

[test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)

## Cost

A burst that lies on such an edge is taken for it.
