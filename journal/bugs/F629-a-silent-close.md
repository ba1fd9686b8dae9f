# F629: Python's `close`, `with` and `feed` stood still in silence

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

With full disks they logged nothing in 15 s, while `flush` said why. They waited in one native call.

## Fix

They flush first, and also warn if the controller then takes over two seconds to answer.

## Tests

`test_a_source_that_cannot_end_says_why` in [test_python_feed.py](../../tests/clients/test_python_feed.py)

## Cost

A timer's thread for each such call.
