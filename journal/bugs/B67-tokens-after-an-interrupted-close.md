# B67: After Ctrl-C in `close`, tokens were acknowledged that never reached the stream

## Who found it

An independent test of the clients, at 213cd142.

## How it showed, and its cause

With etcd stalled for a second, `close` was interrupted and more was sent. `flush` confirmed 300 tokens, and the stream ended at 100. The request to end it outlived the call, and the source went on taking tokens.

## Fix

A source remembers a mark that is on its way. Once that is a close, it refuses tokens, and any later checkpoint or close waits for the same mark.

## Tests

[test_interrupted_source.py](../../tests/ingest/test_interrupted_source.py)

## Cost

An interrupted close cannot be taken back.
