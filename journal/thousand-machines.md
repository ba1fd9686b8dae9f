# Switches on 1,000 machines

The first run failed. [The second](#the-second-run) held 2 GB/s through ten switches.

## The questions, written before the machines were borrowed

1,000 processes on one machine share their cores, so [their stalls](waiting.md) may be ours or the machine's. Only separate machines can tell:

1. Does 2 GB/s hold with at least 900 nodes carrying samples?
2. Do switches stall output for at most 500 ms, also when they move state?
3. Is output back within 5 s after a power cut, the leader's death and a partition, each inside a switch?
4. What do the leader's processor, and each node's connections and memory, come to?

## The first run

1,000 could not be had. We had 960 nodes of one core, and five machines of 4 cores for control and readers. There was time for one run, **and it failed.**

1. **No.** 937 nodes held blocks, but the sources fell behind from the first seconds.
2. Not answered. One switch was carried out, in 22 s, while the cluster was overloaded. It left the second unfinished.
3. Not answered. The run was stopped at 52 s, before the first fault.
4. The leader took 0.41 of a core and 96 MB, and its machine 1.8 cores in all. The median node took 0.09 of a core and 188 MB, and the largest 806 MB of its 1 GB.
   We counted the connections of one node only, after the run. It had 192.

## Method

The run was `thousand-state.toml` at 2 GB/s, with its switches closer together, encrypted and on disk. The build was d6f93ae2 with the fix of F30 and [hedged look-ahead](two-hundred-machines.md#look-ahead-was-the-tail), which frames of this size do not use.
The 64 sources ran beside the nodes that had sent most by raw TCP, where a machine sent 41 to 182 MB/s. **The machines differ, their tunnels use their own cores, and the samples were made on them.**

An earlier run had no sources, through a mistake in our script: the trial's name was also the key of its ranking of machines.

## What happened

| second | what the record shows |
|--:|---|
| 0 to 12 | The delay of `beams` rises from 0.8 to 5 s. |
| 10 | The first node is marked down. 23 are down by the end. |
| 12 to 20 | `beams` stalls for 7.5 s. |
| 34 | The last output of `beams` comes, 17 s late. |
| 52 | The run is stopped. `peaks` has covered only the first 1.4 s of input. |

The five latest sources' machines had no idle time, and a third of their core was stolen. Their nodes got a tenth of it. The median source's acknowledgements were 3.9 s late, and the worst 25 s.
Each sends 238 blocks of 128 KiB a second, to 960 nodes in turn. We have no profile of such a machine. [On 200](two-hundred-machines.md#the-profile), the tunnel and the kernel cost more than the source.

At the end `peaks` waited for blocks that might be only on nodes that were marked down. We did not trace why it was so far behind before the first of those.

All the outputs that came matched a run in one process. A minute after the run was stopped, every node was up again, but for one whose power we had cut by then.

## What a rerun needs

1. Give the 64 sources machines of 2 or 4 cores. One core does not carry a source, its home and a tunnel to 960 peers.
2. Begin with `thousand.toml`, which has no state, and with a rate that rises over the first seconds.
3. Allow 14 minutes before the first run. Starting the machines took 11, and copying the files took 3.

## The second run

1. **Yes.** 2 GB/s was sustained for 75 s, with a p99 delay of 1.00 s. All 1,000 nodes stored samples and ran tasks.
2. **Without state, yes:** ten switches stalled for 171 to 373 ms. **With state, not always:** four moves stalled for 168 to 486 ms, and one stall of 1.92 s counts against the other two.
3. Output stalled for 0.51 s after the power cut, and 1.17 s after the leader's death. It was back before the partition had wholly healed, but [that test was blunt](#faults).
4. See the table.
5. On a machine of 3 cores, yes. On machines of one core, no.

Each trial was made once, encrypted and on disk, with one seed and the trace of every frame on. **The machines differ, their tunnels use their own cores, and the samples were made on them.**
Each of the 1,000 ran a node with `--cores 1`. 925 had one core, five for control and readers had four, and 70 had three. The best 64 of those had the sources.
The build was 79924479 with the three changes under [the state](#why-the-state-fell-behind), of which only the first was kept. It had neither rehearsals nor the mends of [the tail of delay](tail-delay.md).

| | `thousand.toml` | `thousand-state.toml`, cut to six switches | `thousand-faults.toml` |
|---|--:|--:|--:|
| seconds after warm-up | 75 | 62 | 95 |
| median, p99 delay | 0.24, 1.00 s | 0.21, 8.55 s | 0.22, 35.9 s |
| acknowledged too late | 0 | 0 | 3.5 GB |
| outputs that match a run in one process | all 38,504 | all 48,456 | all 47,950 that came |
| those that were also given to the plain reference, and match | 126 | 60 | 140 |
| the leader's cores, memory and sockets | 0.41, 78 MB, 1,145 | 0.38, 77 MB, 1,147 | 0.38 for two leaders together, 88 MB, 1,149 |
| a node's cores: median, most | 0.03, 0.25 | 0.02, 0.27 | 0.03, 0.30 |
| its sockets at their peak: least, median, most | 263, 321, 998 | 268, 271, 1,196 | 292, 360, 1,543 |
| its peak memory: median, most | 192, 206 MB | 188, 334 MB | 190, 813 MB |

The leader's time includes four calls of `status` a second. Its machine took 1.6 cores in all. With no switch, stalls reached 249 ms. Delay was about 0.3 s under `dealt`, 0.65 under `fetched` and 1.0 under `held-turn`.

### A source with 1,000 peers

At the median the source took 0.17 of a core, its home 0.17, and the whole machine 0.93. So the tunnel and the kernel cost most, and that is why one core failed.
In one machine's profile, no function of ours took over 0.01 of a core, so we changed nothing in the source. An attempt to profile it beforehand failed, on a machine that was too busy.

### Why the state fell behind

In the first run `peaks` advanced by 16 frames a second from the very start. Counts of connections suggest that the first plan had put state on five idle nodes and on about four beside sources.
Those four ran at a tenth of their speed. A chain takes one unit after another, so its slowest shard sets the pace, and the tuner, which would have moved them, was off. This is inferred, since that plan was not recorded.

| change | what it gained by itself | verdict |
|---|---|---|
| A node that seems slow probes its processor once for each heartbeat, and not every 200 ms. | In the first run a quarter of the nodes spent 1.1 s or more on probes, where the median node's tasks took 0.06 s. By arithmetic a probing node now spends 2% of a core and not 10%. Not timed alone. | Kept. Up to 200 nodes nothing changes. |
| A large cluster has no more shards of state than are worth a task's overhead. | Here it made one shard and not six. With 100 processes on five busy cores, 2 shards took 25 core-seconds a GB and 32 took 216, but six were not timed. | Taken out. It halved the shards of another program, and left the model's test of cold paths too few links to open. See the commit "Keep light state on few nodes of a large cluster". |
| State asks a whole window ahead, and not 33 units. | In the model of 200 nodes that pause, at 400 frames a second, the worst delay was 377 ms without and 407 ms with it. | Taken out. It was one more condition in `units_in_window`. |

In the second run the first plan's one shard lay on a machine of 3 cores, and delay stayed under 0.8 s for 32 s. The switches then moved it to two or four machines of one core.
The two that we looked at had no idle time while they owned state: the node took 0.3 of the core, 0.25 was stolen, and the rest went outside the node, on some 1,350 packets a second.
They barely kept up, each move added to the lag, and `peaks` ended up 9 s late while `beams` kept a p99 of 0.55 s. The node's own share grew to 0.5 with the lag, so asking further ahead may have made it worse.
The first two moves each took 12 s, while the heirs opened their links.

More shards would not help, since each takes part in every frame. It needs fewer messages for each frame, as longer units might give, or a planner that knows what a message costs on such a machine.

### Faults

| second | fault | output |
|--:|---|---|
| 23.8 | a node with no source loses its power, in switch 4 | stalls for 0.51 s, and delay reaches 0.8 s |
| 34 | the leader is killed, in switch 7 | stalls for 1.17 s, and delay reaches 1.8 s. Another leads after 2.2 s, and the switch is carried out |
| 74 to 84 | the machines are cut into halves, link by link, from switch 18 on | stops at 77 s. Each half has half of the sources |
| 88 to 100 | 500 nodes are marked down | none, but all 2 GB/s is acknowledged again, in both halves |
| 101 to at least 115 | the links come back | is back at 109 s, pauses for 4 s, and then makes 53 GB in two seconds |

The partition came 20 s later than we had planned and lasted three times as long, so **the input ended at 105 s, while it was healing.** It also had no one moment of ending from which to count 5 s.
Acknowledgements were worst during the healing, at 12.6 s, which we have not traced. Our script stopped the run at 119 s, when one source still had 49 frames to send. When we next looked, a minute later, all nodes but the one without power were up.

### Wrong guesses

- That smaller files would shorten the start. Starting the machines took 14 minutes, and copying 32 MB to each took two more.
- That the state had asked too few frames ahead.

## The third run: the questions, written before the machines were borrowed

The dealer, the block path and the guard for switches have all been replaced since the second run. With 1,000 processes on one machine at 150 MB/s, a move of state stalled for 47 ms. That has no real links, and a thirteenth of the rate.

1. Does 2 GB/s still hold through ten switches, each within 500 ms?
2. Do moves of state keep within 500 ms, if the state lies on machines of three cores?
3. Is output back within 5 s after the leader's death, a partition with sharp ends, and a power cut, each among switches?

## The third run: 1,000 nodes on 500 machines

**1,000 machines could not be had,** so each of 500 ran two nodes. The build was 572a65b0. Each trial was made once, encrypted and on disk, with one seed.
**The machines differ, their tunnels use their own cores, and the samples were made on them.** All were Zen 5. Five for control and readers had four cores, 76 for the sources and the state had three, and 419 had two.

1. 2 GB/s held, but **three of ten switches stalled for over 500 ms.**
2. Yes: ten moves of state stalled for at most 356 ms.
3. Yes: within a second of each fault's end.

| | `thousand.toml` | `thousand-state.toml` | `thousand-faults.toml` |
|---|--:|--:|--:|
| seconds after warm-up | 75 | 75 | 70 |
| median, p99 delay | 0.24, 0.69 s | 0.22, 0.49 s | 0.21, 13.4 s |
| acknowledged too late | 0 | 0 | 2.9 GB |
| median, worst stall in a switch | 354, 600 ms | 207, 356 ms | |
| worst stall with no switch | 259 ms | 214 ms | |
| outputs that match a run in one process | all 38,504 | all 57,756 | all 36,120 |
| the leader's cores | 0.38 | 0.39 | |
| a node's peak memory | 213 MB | 211 MB | 315 MB |

The three long stalls were 600 ms in a switch to `fetched`, and one gap of 524 ms that counts against a switch to `held-turn` and the one after it. Those layouts send frames between nodes, over links that are opened when first needed.
On this network the first packet to a peer is slow, so that may be the cause, but we have no trace. The second run's worst was 373 ms, on other machines and with the older design.

The first move of state took 10 s, while its heirs opened their links, and output flowed meanwhile. The second run had its state on machines of one core, so its stall of 1.9 s is not comparable.

| second | fault | output |
|--:|---|---|
| 20 | the leader is killed, inside a switch | stalls for 0.87 s, and delay reaches 1.5 s |
| 38 to 46 | each machine drops what it would send to the other half, inside a switch | is back 0.2 s after the end. Delay is under 2 s again after 8 s more. Acknowledgements took up to 5 s, worst during the healing |
| 64 | a machine with two nodes and no source loses its power, inside a switch | stalls for 0.99 s at second 68. A frame reaches such a machine about every 2 s, so we take the cut for the cause |

The partition was made by routes, so a new connection failed at once, where a dead switch would leave it waiting.
