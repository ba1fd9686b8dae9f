# F443: A refused `stop` could state too few unread tokens

## Who found it

The test command, once, in `test_stop_refuses_to_discard_unread_output_or_to_end_another_run`.

## How it showed, and its cause

The refusal spoke of 1,792 tokens, where 2,048 were acknowledged and unread.

What sources had reported was enough to refuse, so the leader did not wait for the nodes. A report can lag by any number of frames, but its count was given as exact.

## The fix

The refusal waits for the inventory poll, as consent does. If that has no answer in its 10 s, it gives the reported count, and says that there may be more.

## Tests

`a_refusal_counts_the_tokens_that_no_source_has_reported_yet` in [mod.rs](../../crates/protocol/src/controller/ingest/mod.rs)
