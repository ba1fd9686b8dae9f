# F50: A reader that was away from large output does not catch up, or delays the others

## Status

Open. It breaks P120. Every output was exact.

## Who found it

[The list of promises](../../checks/outside/PROMISES.md) ruled that the manual's caveat K59 is a bug. Its test first staged it at 69461e10.

## How it showed

Two nodes shared one core at 85% of their measured rate. Each task made 9 MiB of output, and one of two readers was away for a minute.

| `--memory` | the reader that was away, 50 s after its return (one run) | the other reader's p99 delay after that return (two runs) |
|---|---|---|
| 70 MiB | 105 s behind | 1.2 and 1.4 s |
| 256 MiB | 0.5 s behind | 2.7 and 3.3 s, where 2 s is promised |

During the absence that delay was under 0.8 s. K59's own symptom did not show: output that was computed again did not take the other reader beyond 2 s.
The reader that was away got only about 5 s of output in those 50 s, which is less than the quarter of the processor that [the manual](../../docs/clients.md#a-reader-that-was-away) gives it.

## Cause

`spill_results` in [memory.rs](../../crates/protocol/src/node/compute/memory.rs) keeps no copy of a value that exceeds an eighth of `--memory`, so that is computed again. The delay with 256 MiB was not traced. Reading some 2 GB of copies back may take the time that the live tasks need.

## Fix

None was tried. See [the design](../trailing-reader.md).

## Tests

[test_reader_away_from_large_output.py](../../tests/large/test_reader_away_from_large_output.py), which runs only when named.
