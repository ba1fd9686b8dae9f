# C49: a running source with only the right to feed fails after `forget --accept-loss`

## Status

Fixed. Nothing acknowledged was lost by it, and no answer was wrong, but the source's buffer was. It came with the fix of [A22](A22-two-faced-source.md).

## How it showed

Found by [the outside check](../promise-check.md).

In the outside scene `both_copies`, with `credentials=true accept=true` and seed 10251115. Three nodes of four died, and were given up. A source that was running then raised
"544768 tokens were acknowledged, but no node in service has token 49152", against P42. It had 820,000 tokens in its buffer. The nodes came back ten seconds later, and the run went on.
A source that is a member keeps its buffer through the same. P51 allows such a refusal, but the manual says that only of a source that restarts.

## Cause

The source has lost its jury, so it renews. `--accept-loss` lets its survey end without the absent nodes. The controller refuses an adoption that lacks acknowledged tokens (`controller/clients.rs`),
and `Source::take_over` passed that on to the caller, even if the source had a predecessor. `Writer::resume_from` had a like refusal, for acknowledgements of which the controller had not heard.

## Fix

A source that has begun asks for no adoption that lacks what it or the view knows to be acknowledged (`source/opening.rs`). It keeps its old writer, and its survey goes on until the nodes are back
or the floor has passed those tokens. The second refusal cannot happen any more, and is deleted.

## Tests

`test_a_running_source_keeps_its_buffer_while_nodes_that_were_given_up_are_away` (`tests/ingest/test_juries.py`) failed before the fix. So does `a_renewal_adopts_nothing_while_...` in `source/renewal.rs`.

## Attacks

By someone who did not write the fix. None broke it. Seed 10251115 now keeps P42.

- **Adopting too little**, by reading. The old writer stands still during a survey, so the check still holds when the new one resumes. All that the controller knows to be acknowledged came from the view or from a source's reports.
- **Waiting for ever**, by reading. It waits only with less than was acknowledged, which it never adopted before either. It asks the nodes again only when the roster changes, but every return changes that.
- **Real processes,** 16 runs of variants of the test that were not kept. The nodes came back five seconds apart in three orders, or only two did, or one had an empty disk, or the controller restarted first.
  Each time the source went on and the output was exact. In one run none came back, and `stop` ended the wait with an error.
- **Chance.** The test passed 26 times of 26, with up to four at once on one core. Blocks are placed at random, so now and then none is only on the three nodes. With 3 frames for 40 the source went on without them in three runs of six, and all six passed.

While such a source waited, `status` did not name the nodes that were given up. It now does, and the test checks that.
The source goes on as soon as it finds every token, so a node that returns a moment later is expelled.

## Cost

If those nodes never return, such a source waits until the run is stopped, where it raised an error.

## What was tried and failed

Nothing.
