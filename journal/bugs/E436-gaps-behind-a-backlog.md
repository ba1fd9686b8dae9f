# E436: Behind a backlog, a switch leaves gaps of a second or more, even on one machine

Open, and not staged.

## Who found it

An independent benchmark of switches on slow disks, at 572a65b0.

## How it shows

With a backlog on disks of a few MB/s, a switch left a gap of 1.2 s. There are such gaps with no switch too.

## The cause

It is not known what the reader waits for. [The order of reads](../order-of-reads.md) was a part of it.

## What was tried

Reads were put in order, which shortened the gaps.

## Tests

None. The run with no switch has gaps of the same size, so no test can yet blame the switch. [backlog.toml](../../scenarios/switches/backlog.toml) measures a switch behind a backlog.
