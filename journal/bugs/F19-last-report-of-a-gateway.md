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

`test_a_gateway_that_is_stopped_tells_the_controller_of_its_last_samples` in `tests/gateway/test_gateway_packets.py` failed before.

## Cost

With no controller, a gateway takes 5 s longer to stop, and `ingested` still stays behind until the next one starts.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
An independent tester reran the script that showed it, and 25 of 25 runs passed on a crowded machine. A gateway stopped at once with a healthy controller, also beside a paused node.
With the controller paused or dead it took 5 s, and a second signal ended it at once, with status 1. Each time a successor carried on, and all samples were counted as ingested.
