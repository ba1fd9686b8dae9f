# C634: `Cluster.feed` with a wrong array ended the running source

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

It raised `ValueError`, and the running source raised `SliceTaken`. It opened the input before it looked at the array.

## Fix

The array is converted first.

## Tests

`test_a_refused_array_ends_no_source` in [test_python_feed.py](../../tests/clients/test_python_feed.py)

## Cost

None.
