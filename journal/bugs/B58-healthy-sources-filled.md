# B58: With `fill_after`, healthy sources were replaced by zeros

## Who found it

An independent test of storage, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

A source counted as busy only while blocks were on their way. So one that waited for the controller's answer to a mark was filled. So was a Python source that gathered a frame for longer than `fill_after`.

## Fix

Both now count as busy. The Python source tells the protocol when it holds tokens. So does `feed --rate` while it waits for the time of its frame, and a gateway, which had told only the leader.

An independent test of the first fix found those two, and a regression. The leader takes a busy sparse source to hold its next token, so one that only waited for a mark had the others filled a whole period ahead.
While that token is beyond the limit, a source now counts as busy only if it is sending.

[Detours](../detours.md) brought the first case back: the mark returned through a node, but the process could not open its next source. That source now starts on a detour if its process is cut off.

## Tests

[test_healthy_sources.py](../../tests/ingest/test_healthy_sources.py), [test_last_zeros.py](../../tests/ingest/test_last_zeros.py), [test_zeros_run_ahead.py](../../tests/ingest/test_zeros_run_ahead.py), [test_cut_off_gateway.py](../../tests/gateway/test_cut_off_gateway.py)

## Cost

A Python source that stops inside a frame is filled up to 1 s later. Speed was not measured.
