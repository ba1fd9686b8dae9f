# C92: Python's `send` overran its timeout after a killed `feed`

## Who found it

An independent test of the clients, at 213cd142.

## How it showed, and its cause

With no controller, `send(timeout=1)` had not returned after 20 s. A source's first tokens wait until the slice's record says that the interrupted file is abandoned, and that wait had no deadline.

## Fix

That wait is a step of its own, which obeys the timeout and goes on at the next call.

## Tests

[test_interrupted_source.py](../../tests/ingest/test_interrupted_source.py)

## Cost

None is known.
