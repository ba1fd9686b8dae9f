# Switches on 1,000 machines

## The questions, written before the machines were borrowed

1,000 processes on one machine share their cores, so [their stalls](waiting.md) may be ours or the machine's. Only separate machines can tell:

1. Does 2 GB/s hold with at least 900 nodes carrying samples?
2. Do switches stall output for at most 500 ms, also when they move state?
3. Is output back within 5 s after a power cut, the leader's death and a partition, each inside a switch?
4. What do the leader's processor, and each node's connections and memory, come to?
