# One crossing on 200 machines

## The questions, written before the machines were borrowed

One machine carries a twentieth of the rate, over links that never queue. On [24 machines](trial-on-24-machines.md), seven narrow sources shared each link. So these were left:

1. Does 40 GB/s hold when 171 or more machines each send a block to the same worker within a few milliseconds? If not, what does, and what is the limit?
2. With 200 nodes, one is paused for over a second every five seconds. Does p99 delay stay under 2 s?
3. What do a power cut, a slow link and a lost source cost when all links are nearly full?
4. Does a switch stall output for over 500 ms at that size, with and without terabytes of backlog?

The scripts are first tried for a few minutes on eight small machines, since they need separate hosts.
