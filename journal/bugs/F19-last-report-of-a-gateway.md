# F19: a gateway that was stopped could leave `ingested` behind

## Status

Fixed. Nothing was lost.

## How it showed

Found by an independent tester, as a chance failure of the test of B29.
After SIGTERM the nodes had every sample and flag, but `status` did not count the last as ingested until another gateway had started.

## Cause

A gateway that left the stream open only flushed its sources, and could exit before their next report.

## Fix

It checkpoints both sources before it exits.

## Tests

`test_a_gateway_that_is_stopped_tells_the_controller_of_its_last_samples` in `tests/regressions/clients/test_gateway_packets.py` failed before.

## Cost

With no controller, a gateway takes 5 s longer to stop, and `ingested` still stays behind until the next one starts.

## What was tried and failed

Nothing.
