# B65: After a halt, a plain `stop` discarded the next scan's unread output

## Who found it

An independent test of clients' records at 213cd142.

## How it showed, and its cause

The check for unread output cut every output at the fault. A replacement that reads only the inputs goes on beyond it.

## Fix

Only outputs that depend on a submitted stage are cut.

## Tests

[test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

None is known.
