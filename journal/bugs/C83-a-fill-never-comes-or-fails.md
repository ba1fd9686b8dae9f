# C83: A fill never came, or failed when half done

## Who found it

An independent test of clients' records, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

- A source that stopped in the frame in which another closed was never filled, since only frames were compared.
- With every source absent, the zeros had nothing to keep up with.
- `fill antennas arrived --slice channel=0..16` used the same numbers for both inputs, and failed after it had filled the first.

## Fix

A source trails one that has ended if it has fewer tokens. With no source left, zeros reach the end of the longest one's frame. `fill` maps the slice to the flags, and checks all inputs before it acts.

## Tests

[test_last_zeros.py](../../tests/ingest/test_last_zeros.py), [test_slice_record.py](../../tests/gateway/test_slice_record.py)

## Cost

None is known.
