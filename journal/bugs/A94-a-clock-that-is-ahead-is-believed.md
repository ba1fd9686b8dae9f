# A94: A gateway believes a clock that is ahead, with long heaps or no `sample_rate`

## Status

Fixed.

## Who found it

An independent test of the gateway and an audit of the promises suspected it at d8f0b98b. A later test showed it on real processes.

## How it showed, and its cause

It takes one wrong clock. One antenna of four was ahead by over three times `--wait`.

- With heaps of 0.64 s that were sent in bursts, 59,264 positions were wrong and flagged as real. Each packet is judged by its own end. So the first packets of a heap that comes a whole heap early are within `--wait`, and only the later ones are salvaged.
- With no `sample_rate`, 157,685 were. The array clock then has no pace, and believes every timestamp.

## Fix

A packet whose heap ends over `--wait` ahead of a set clock is held for half of `--wait`, and zeros wait for it. If another packet of its heap is early within that time, before or after, both share that one's verdict.
To judge by the heap's end would refuse senders that send each packet as soon as it is sampled. To take packets back would come too late in a slice of one antenna, whose frames leave as soon as they are whole.
For a while this held only for heaps that outlast `--wait`. An independent test then had a clock believed that was 1.5 waits ahead, at 94,203 positions, so it holds for all heaps again.
In 2 of 16,500 fresh runs of the simulation that salvaged right packets, whose clock had stepped within their heap while the array clock lagged by nearly `--wait`. Such packets are exactly those of a wrong clock.
The simulation's heaps are short, so only scripted cases test the hold.

A gateway refuses a program with no `sample_rate`, unless it has `--trust-clocks` or one heap covers all antennas.
To judge by the majority's front instead was not built: the front falls back to what has been placed whenever reports are slow, so a slow controller would have right packets salvaged as doubted.

## Tests

[test_beliefs.py](../../tests/gateway/test_beliefs.py), and [scripted.rs](../../crates/gateway/tests/main/scripted.rs).

## Cost

Heaps that outlast `--wait` and are sent as they are sampled reach the stream up to half of `--wait` later, and are copied once more. Scripts with no `sample_rate` need a flag. Speed was not measured.
