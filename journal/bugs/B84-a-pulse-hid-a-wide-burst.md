# B84: A brief pulse hid a wide burst that most beams saw

## Who found it

An independent test of the fixes at 64b46101. No release had it.

## How it showed, and its cause

It happened to 2 of 80 bursts. The fix of [A97](A97-false-candidates.md) charged a hit for what most beams score in its trial, near any excess, however brief.

## Fix

That charge needs an excess of over 96 spectra, and is what three quarters of the beams score. See [the numbers](../candidates.md#wide-bursts).

## Tests

[test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py)

## Cost

None is known.
