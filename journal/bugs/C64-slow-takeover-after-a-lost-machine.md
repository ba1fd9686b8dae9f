# C64: a standby can take over a second to replace a source whose machine has died

## Status

Fixed. It cost only time. If the leading controller dies too, a takeover still waits for the election.

## How it showed

The simulator's test of the one-second target failed, with `(9, 3), PowerLoss: it took 1.055281s` (the pair is the nodes in all, and on each machine).
On real processes with crowded cores, [the outside check](../promise-check.md) measured takeovers of 0.5 to 1.6 s, and up to 4.7 s if the leader died too.
In three runs whose gateways had only the right to feed, output had a gap of 3.1 s although the takeover was quick. No sample was missing in any of those runs.

## Cause

A recovery scan counts only answers under the source's own roster, so it asks again whenever a node is marked down. The source sometimes had the new roster before a node did.
That node answered under the old one, the source discarded the answer, and it asked again only after 500 ms. A machine's nodes are marked down one after another, just while its standbys scan.

The gaps of 3.1 s had nothing to do with the takeover or with credentials. The check reports the longest gap at any time after the kill, and that includes the end of the stream.
A gateway listens for about three times `--wait` before it closes, so the output of the last, partial frame comes that much later. All three runs had drawn `--wait 1`, and the two runs with only the right to feed and short gaps had 0.2.
Of twelve new runs, seven ended within a frame. Their last gap was 2.7 to 3.1 s with `--wait 1`, and 0.6 to 0.9 s with 0.2. The five that ended between frames had no such gap.

## Fix

The scan names the source's roster, and a node keeps it until it has one as new.

## Tests

`a_standby_takes_over_within_a_second_of_the_death_of_its_machine` in `crates/sim/tests/main/machines.rs`. Its limits are unchanged, and a second test holds sources with homes to them.

On real processes, one cluster at a time, four takeovers took 0.43 to 0.54 s. With four clusters at once on four overloaded cores, eight took 1.6 to 3.4 s. Those were not traced. All were debug builds, and no sample was missing.

## What it costs

One number in a message.
