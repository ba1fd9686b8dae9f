# F31: a leader that has just been elected again can reply without sending its view

## Status

Fixed. The reply itself was right and committed.

## How it showed

`retune sim --seeds 10000000215` ends with "process 1 was answered from version 44, and had asked after 45". The seed met it once the least window had changed.

## Cause

The operator got a view and the loss of its connection in one batch. The view made it queue its requests, and the shell then dialled a new connection for them.
So they came ahead of any heartbeat. The leader sends no view on such a link. Worse, their lease counts from a heartbeat, so they had none.

## Fix

A process that loses its controller drops what it has queued for it (`Agent::lost`). Every connection then begins with a heartbeat, and the requests are repeated after that.

## Tests

`a_request_that_was_queued_for_a_lost_connection_follows_the_heartbeat_of_the_next` in `agent/controller.rs`. `long_firings_keep_every_promise` has lost its mark.

## What was tried and failed

We first guessed that a controller which steps down and leads again keeps its links open. The trace showed that it closes them.
