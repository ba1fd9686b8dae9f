# F54: Output is slow for too long when nodes with heavy state slow down

## Status

Open. Every output was exact. No fix was tried.

## Who found it

The model of drifting nodes showed it, and an audit of the promises at d8f0b98b listed the caveat.

## How it showed, and its cause

Pairs of nodes slow down under a load of 66 MB/s. Output was slow for 2.43 s, where 2 s are allowed. Frames cannot be dealt round a node that holds state, so they wait until the tuner has noticed and moved it.

In one seed the tuner decided 0.6 to 0.7 s after each of three slowdowns, and gave the slow nodes up. Output then stood nearly still for another 0.7 to 1.6 s, while the new owners replayed from the last snapshot.
So most of the time is the replay, whose length depends on the snapshot's age. An ordinary switch would be slower still, since the slow nodes would first have to work through to the cut.
The cure that we would try is to take the carry from a slow owner where it stands, which costs that node almost nothing.

## Tests

`output_soon_recovers_when_nodes_with_heavy_state_slow_down` in [tests.rs](../../crates/sim/examples/drift/tests.rs)
