# F48: `feed --close` during a fill left more flags than samples

## Who found it

An independent test of the clients at 86724841.

## How it showed, and its cause

In 6 of 8 tries there were 35 to 105 rows too many. The close opened the samples first, and the fill of the flags ran on meanwhile.

## Fix

The close ends the fill of the flags first, as a feed of a file does, and the samples are zeros up to there.

## Tests

[test_close_during_a_fill.py](../../tests/ingest/test_close_during_a_fill.py)
