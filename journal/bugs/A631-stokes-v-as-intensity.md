# A631: A DADA beam of Stokes V said `STATE Intensity`

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

It showed with `read --slice stokes=3`. The state went by the number of products alone.

## Fix

Q, U or V alone is `Other`.

## Tests

`test_only_stokes_i_is_called_intensity` in [test_true_labels.py](../../tests/formats/test_true_labels.py)

## Cost

None.
