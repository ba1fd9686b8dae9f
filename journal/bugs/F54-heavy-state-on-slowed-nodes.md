# F54: Output was slow for too long when nodes with heavy state slowed down

## Status

Fixed. Every output was exact.

## Who found it

The model of drifting nodes showed it, and an audit of the promises at d8f0b98b listed the caveat.

## How it showed, and its cause

Pairs of nodes slow down under a load of 66 MB/s. Output was slow for 2.43 s, where 2 s are allowed. Frames cannot be dealt round a node that holds state, so they wait until the tuner has noticed and moved it.

In one seed the tuner decided 0.6 to 0.7 s after each of three slowdowns, and gave the slow nodes up. Output then stood nearly still for another 0.7 to 1.6 s, while the new owners replayed from the last snapshot.

This page used to say that an ordinary switch would be slower still, since the slow nodes would have to work through to the cut. That had not been measured since mirrors came, and was wrong.
If the new plan has the same pieces, each heir borrows the carry where the owner stands, and overtakes it.

## The fix

For a slow processor, the tuner places the same pieces on the other nodes by an ordinary switch. It gives the owners up only if that cannot be made now, or if their links are slow or they are stopped.

| in the model, seeds 1 to 4 | p99 delay, s | longest time of low output, s | switches |
|---|---|---|--:|
| giving up | 1.58, 1.28, 1.21, 1.22 | 2.34, 2.09, 1.97, 1.88 | 4 |
| handing over | 0.55, 0.59, 0.54, 0.56 | 1.56 in each | 3 |

[The tuner's check](../tuner-check.md#handing-state-over) compares the two for other faults.

## Tests

`output_soon_recovers_when_nodes_with_heavy_state_slow_down` in [tests.rs](../../crates/sim/examples/drift/tests.rs), on eight seeds.
