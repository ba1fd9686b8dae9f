# A78: A sample beyond the end of the stream halted the run

## Who found it

An independent test of clients' records at 213cd142.

## How it showed, and its cause

A shard computes its slice ahead of the other slices. The leader believed its fault at once, although a shorter slice then ended the stream before that firing.

## Fix

A fault counts only once all slices have the input of its firing. A node reports its earliest fault.

## Tests

[test_fault_beyond_the_end.py](../../tests/ingest/test_fault_beyond_the_end.py)

## Cost

A fault is named only when the slowest slice has reached it.
