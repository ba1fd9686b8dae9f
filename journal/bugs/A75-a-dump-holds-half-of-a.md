# A75: A dump held half of a number, and fields such as `(ImX, ReX)` were stored swapped

## Who found it

An independent test of the gateway at d8f0b98b.

## How it showed, and its cause

`dump --salvage` merged single bytes, so it had 245 for -11 where two packets met inside a number and one was lost. The names of fields were split only at what is no letter.

## Fix

Only whole elements are merged. Names are split at capitals too, `quadrature` and `inphase` are known, and all pairs of fields are judged together.

## Tests

[test_salvaged_dumps.py](../../tests/gateway/test_salvaged_dumps.py), [test_odd_senders.py](../../tests/gateway/test_odd_senders.py)

## Cost

None is known. Speed was not measured.
