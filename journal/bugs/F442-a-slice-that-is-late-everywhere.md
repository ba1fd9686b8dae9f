# F442: With `--placed`, a slice that was late at every gateway moved every ten seconds

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

A dead antenna makes its slice late by `--wait` wherever it is. The leader shuns a late host for only ten seconds.

## Fix

A gateway that the leader has given a slice rests before it offers to take one again. The rest doubles from 20 s for as long as the next order follows within a minute, so by that rule such a slice moves about 24 times in a night. It was not run on real processes.

## Tests

[offer.rs](../../crates/client/src/gateway/offer.rs)

## Cost

A move back waits at least 20 s. Takeovers and SIGUSR1 do not.
