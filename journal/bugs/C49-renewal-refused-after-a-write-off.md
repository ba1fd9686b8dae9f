# C49: a running source with only the right to feed fails after `forget --accept-loss`

## Status

Open. It was found late, and no fix has been tried. Nothing acknowledged is lost by it, and no answer is wrong, but the source's buffer is. It came with the fix of [A22](A22-two-faced-source.md).

## How it showed

In the outside scene `both_copies`, with `credentials=true accept=true` and seed 10251115. Three nodes of four died, and were given up. A source that was running then raised
"544768 tokens were acknowledged, but no node in service has token 49152", against P42. It had 820,000 tokens in its buffer. The nodes came back ten seconds later, and the run went on.
A source that is a member keeps its buffer through the same. P51 allows such a refusal, but the manual says that only of a source that restarts.

## Cause

The source has lost its jury, so it renews. `--accept-loss` lets its survey end without the absent nodes. The controller refuses an adoption that lacks acknowledged tokens (`controller/clients.rs`),
and `Source::take_over` passes that on to the caller, even if the source has a predecessor. `Writer::resume_from` has a like refusal, for acknowledgements of which the controller had not heard.

## Fix

None. A source that has begun could keep its old writer, and survey again whenever the roster changes. Until then, do not give up nodes that may return while such a source runs.

## Tests

`test_a_running_source_keeps_its_buffer_while_nodes_that_were_given_up_are_away` (`tests/regressions/clients/test_juries.py`) is marked as open. It was run once and failed, and once with a member's source, and passed.

## Cost

None.

## What was tried and failed

Nothing.
