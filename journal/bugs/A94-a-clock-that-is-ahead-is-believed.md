# A94: A gateway believes a clock that is ahead, with long heaps or no `sample_rate`

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway and an audit of the promises suspected it at d8f0b98b. A later test showed it on real processes.

## How it showed, and its cause

It takes one wrong clock. One antenna of four was ahead by over three times `--wait`.

- With heaps of 0.64 s that were sent in bursts, 59,264 positions were wrong and flagged as real. Each packet is judged by its own end. So the first packets of a heap that comes a whole heap early are within `--wait`, and only the later ones are salvaged.
- With no `sample_rate`, 157,685 were. The array clock then has no pace, and believes every timestamp.

## Fix

When a packet is found to be early, take back those of its heap that have not been sent on. To judge by the heap's end would refuse senders that send each packet as soon as it is sampled.

Refuse a program with no `sample_rate` unless a flag accepts the risk, which would break scripts. Or measure the majority's pace.

## Tests

[test_gateway_beliefs.py](../../checks/finds/gateway/test_gateway_beliefs.py)
