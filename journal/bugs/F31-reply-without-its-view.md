# F31: a leader that has just been elected again can reply without sending its view

## Status

Open. The reply itself is right and committed. The client's own view stays behind it until its next heartbeat.

## How it showed

`retune sim --seeds 10000000215` ends with "process 1 was answered from version 44, and had asked after 45". The seed met it once the least window had changed.

## Cause

A controller steps down and leads again at once, and so forgets its callers while their links stay open. An operator repeats its requests before its next heartbeat.
`Callers::pay` sends the view before each reply, but `tell` does nothing for a link on which no heartbeat has come.

## Tests

`long_firings_keep_every_promise` in `crates/sim/tests/main/long.rs`. Its mark excuses only that seed, with that message. The case should be staged by design.

## What was tried and failed

No fix was tried. Such a reply could wait for the caller's first heartbeat.
