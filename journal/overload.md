# An overload must not feed itself

2027-01-05. Everything that reacts to slowness is now bounded, or backs off: beats, redials, peers' timeouts, stand-ins and probes.
The failure detector learns how late living nodes can be.
A report carries its age by the leader's clock, so `status` can tell old figures from new.

## The problem

[1,000 processes on 20 cores](hundreds-of-nodes.md#on-one-machine-again-with-20-cores) had fallen apart, and we blamed the nodes that were marked down.
[Self-doubt](failure-detector.md#self-doubt) was meant to cure that. To test it, [a scenario](../scenarios/scale/1000-overload.toml) holds 1,000 processes to one core for 30 s,
twice, and then gives them 16 again. **The cluster never recovered.** Three minutes later it still used 15 cores to deliver about one frame a second, where 48 were due.
Only 39 nodes had been marked down, so the old explanation was mostly wrong.

## The loops

| slowness caused | which caused more, because | now |
|---|---|---|
| beats to queue at the leader | they were sent by the clock | two may be unanswered |
| nodes to hang up on it after 2 s | all dialled again within 50 ms | the timeout doubles, up to 16 ms a node; redials are spread over 0.5 ms a node |
| pings to take over 4 s | links were closed, and all requests made again | each timeout grows with the usual ping; ticks and keep-alives get rarer |
| all holders to look silent | a request took on one stand-in after another | two at most, unless their links are lost |
| nodes to be marked down | they came back, and were marked down again | in doubt, the timeout is three times the silences that living nodes have shown |
| nodes to measure themselves as slow | each then spun a core for a tenth of the time to see if it had recovered: 100 cores in all | no probes on a host with over 32 nodes; the dealer tries them with frames |

## Measured

One run each, seed 42, 100 MB/s, on 16 cores of a machine whose other cores were busy.

| | after the first overload | after the second | marked down |
|---|---|---|--:|
| before | no recovery in the 30 s until the second | none in 190 s, when we stopped it | 39 |
| with all but the probes, ticks and keep-alives | none in 30 s | still 10 s behind when the stream ended, 30 s on | 3 |
| with all | under 2 s within 2 s | within 3 s | 7 |

In the last two, every output matched. The first never got as far as the check.

**The model missed the probes,** because it had left them out, and so it recovered where the real cluster did not. We found them by reading, and not in a profile. With probes in it,
1,000 model nodes took 28 s to recover. Making them rarer on a crowded host gave 6 s, but failed two of the scripted tests on a host of three cores. So there are none.

`cargo test -p retune-sim overload::` scripts starved nodes, a starved leader, a slow store, too much input, and storms of reconnections and elections, on 200 nodes.
At 10,000 nodes the model was overloaded for 25 s, once in each of two ways, and no node was marked down. With the nodes at a fiftieth of their speed, output ran 5 s behind
and recovered within a second. With the leader at a twentieth, output stopped, and took 19 s to recover.
A stream begins with a frame dealt to every node, so the dealer had nothing to do in those two runs, or in the first 20 s of the scripted tests.

With 1,000 node processes on 16 cores ([the scenario](../scenarios/scale/1000-overload.toml), one run), at 100 MB/s:

| for 30 s | longest stall | marked down, in both | delay back under 2 s |
|---|--:|--:|--:|
| all nodes share one core | 18 s | 7 | within 2 s of the end |
| the controllers and etcd share that core too | 12 s | | within 3 s of the end |

Every output was right. Sources were refused while it lasted. Later runs recovered more slowly, as [G1](bugs/G1-overload-of-a-thousand-nodes.md) tells.

## Stale figures

A starved controller once showed no single copies for 3 s while there were 39. Beats kept arriving, but each had waited in a queue.

| option | outcome |
|---|---|
| Go by when a report arrived | That was the defect. |
| Estimate each node's clock from its quickest report | Not built: a leader that is behind from its start never sees a quick one. |
| The leader puts its clock in each update, and the node adds the time since | Chosen. It can only overstate a report's age. |

A report is also stale if it dates from before the latest loss of a node, since only then does a node count the copies that it shared with that one.

## What is left

[1000.toml](../scenarios/scale/1000.toml) still fails on 16 cores, because its `corner-turn` needs more than that. Only 3 nodes were marked down, and every output matched.
But output stalled for 5.6 s and ran 12 s behind, and the switch away took 29 s, so five of the ten switches never came.
That switch was proposed five times: each time it left out its stragglers, all nodes prepared again, and others were late.
A plan that names no nodes comes out the same without them, and is [now](bugs/E13-switches-on-a-thousand-nodes.md) committed as it is.
