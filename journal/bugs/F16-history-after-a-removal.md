# F16: A history could not be replayed after the last stage with a table had been removed

**Status.** Fixed.

**How it showed.** Found by an independent tester of the core.
After `remove tuned --at 2000`, the stream went on to 10,000. The replay said that the history was complete only up to 2000, however often it was saved again.

**Cause.** The horizon goes on only for stages that still fire. The replay held it against every stage of the program.

**Fix.** `history.toml` lists as `removed` the tables that nothing beyond the horizon uses, and the replay asks no horizon of those.

**Tests.** `test_a_history_replays_after_an_output_was_removed` in `tests/tables/test_history.py`.

**Cost.** Earlier releases refuse a history that has `removed`.

**What was tried and failed.** Nothing. Writing a later horizon, or none, was rejected: the horizon also shows whether a version may have been forgotten between two saves.

## Attacks

By an independent tester, on real processes.
The cases that showed the bug pass. 111 random programs with guests, removals and table updates then ran on real clusters, most of them on very short streams.
Each history that was saved replayed to the cluster's bits.
