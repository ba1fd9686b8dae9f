# C75: with state and an absent reader, the first plan can stay after two forced switches

## Status

Open, and not traced. It may have come with [rehearsals](../rehearsal.md), or with another change of the same day.

## How it showed

Its test failed in one of two runs of the whole suite, on 1d295ddb. Two forced switches were asked for during a short stream with state. The first plan was still listed 20 s after the stream had ended. The punctual reader's output was exact.

## Tests

`test_a_slice_is_exact_after_the_plans_that_made_it_have_gone` in `tests/storage/test_trailing_reader.py`. We marked it after it had failed, and changed nothing else in it.

## What was tried

Nothing.
