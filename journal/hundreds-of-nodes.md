# Switches with hundreds of nodes

With [1,000 node processes](../scenarios/scale/1000.toml) on one machine, switches stalled output for seconds. Each node
ended with some 730 links, so we blamed the handshakes. **That guess was mostly wrong.**

## What a profile showed

One run, sampled on all cores. Five of seven undisturbed switches stalled for 0.58 to 2.2 s. In the worst, dialling took 0.7 of
25 cores, and it took no more than 1.1 in any. These links are not encrypted; with TLS they would cost more.

- **Standing requests were the load.** Consumers asked four units ahead for each core: 4,000 frames, or 40 s of input. A switch makes every
  request again, and a team turns each into dozens. Between switches they kept all nodes awake: `fetched` took 11 cores, against 2.5 for `dealt`.
- **Each node's meter walked all its links** every 50 ms, for a figure that nobody read. It was the largest single item under `fetched`.
- **Acknowledgements stopped for 0.8 to 1 s when a corner turn was proposed,** with most cores idle, and etcd's disk was slow at the same moments.
  Every node reads its tables then, from the one shared disk. That is inferred, and was not traced.
- Nodes that waited for tables at the start asked others at random, and kept those links.

## What changed

1. Consumers ask no further than 2.5 s or 256 units beyond the input. A backlog still opens the window wide, so requests
   are also made again a thousand at a time, the oldest first.
2. **The circuit** (`compiler/src/circuit.rs`), for more than 64 nodes. Nodes sit round a circle, taking room by share, and the stream goes
   round in laps. Teams are arcs, and the placement follows the same rule. So whoever computes a frame sits near its holders.
3. Each node keeps links to 48 neighbours on either side, so they are open before any plan is proposed. It asks them for tables, too.
4. Where more than 64 nodes share a host, they take turns to build new kernels, 2 ms apart.

Other ways to bound the links, which were thought through and not built:

| way | why not |
|---|---|
| The placement copies the plan's teams | A backlog was stored under an older plan, and shares change every second. |
| A unit goes to the team of its holders | A task's slice would depend on the placement, which is only advice and differs between views. |
| Fixed groups with equal shares | The slowest group would set the rate. |
| Scatter frames, as small clusters do | The look-ahead lies in another group, and a unit of four frames in five. |

The price is that a team gets its frames in bursts, of one for every two to four members. So in a large and busy cluster a corner turn should lose
some of its lead in delay, which the cost model does not know. A stateful piece, like a consumer, still talks to every node.

## Measured

200 MB/s at the small shape, on a 32-core machine that others kept busy. One run each, so the changes cannot be told apart.

| 1,000 nodes | before | after |
|---|--:|--:|
| longest stall in a switch without failures | 2,161 ms | 250 ms |
| with a kill inside | 1,808 ms | 362 ms |
| p99 delay | 1,654 ms | 327 ms |
| cores under `fetched`, `corner-turn` | 11, 22 | 6, 19 to 24 |
| sockets a node | 730, in an earlier run | 355 to 437 |

Every output matched. **The second run still missed an expectation:** its tenth switch, with a kill inside, took 5.3 s to commit and had not
finished when the stream ended. Nodes took turns twice over, though they had nothing to build. Now only those with a new kernel wait. That, and asking
neighbours for tables, came after this run, and have been run with 200 nodes only: there the longest stall was 124 ms, and sockets fell from about 270 to 233 a node.

A corner turn still takes most of the machine: a team of 32 exchanges a thousand answers for each frame of 2 MiB. A switch over a deep backlog has not been run at this size.

`cargo test -p retune-sim peers` checks that every layout asks only near nodes, among 1,000 whose shares have drifted, and that 300 simulated
nodes stay within 130 peers through switches (99 were seen). Clusters of 64 or fewer keep the old ring and teams.

## On 600 machines

[performance.md](past-runs.md#600-machines-of-one-core) has the figures. A rehearsal on 140 showed that the leader's machine spends far more
on its tunnel than on the controller: half a core for 1,000 messages a second. So beats now slow down from 200 nodes on, to one a second at 1,000, and those
of sources to five a second. With 527 nodes that machine used 0.4 of its core, and the controller 0.07.

- **Small frames cost more than their bytes.** At 2 MiB a frame nodes took 13.8 core-seconds a GB and clients 3.8, and the slowest sources fell behind. At 8 MiB they
  took 4.2 and 1.9, and the median delay was 0.1 s. We had expected to trade delay for rate, and the larger frame won both.
- **With those, one switch of ten stalled for 645 ms.** The same trial stalled for 550 ms before any switch, and an acknowledgement once took 0.9 s. So it may be a
  machine's pause and not the switch, but we did not find out, and it counts as a broken promise.
- **Connections a node were not measured.** Each node's machine had about 690, but those include its tunnel's own.

## On one machine again, with 20 cores

[200 processes](../scenarios/scale/200.toml) passed: ten switches and two kills, a longest stall of 255 ms, and every output matched.

**[1,000 processes](../scenarios/scale/1000.toml) failed twice,** with stalls of 7.2 and 3.4 s, switches that did not finish, and so kills that never came.
Every output matched, and in the second run `dealt` and `fetched` switched in 70 ms. But `corner-turn` needs 19 to 24 cores at this size, which the 32 above had to spare and these 20 did not.
Once it runs, hundreds of nodes are too late with their beats and are marked down, and the plans made without them add more load. Between the two runs we gave a node five beats
in place of three, which did not cure it. The cure would be a corner turn with fewer messages, or a controller that doubts itself when so many go quiet at once.

With all 32 cores and little else running, one run of it passed (seed 42, just before 7dbb853): ten switches that stalled for at most 281 ms, two kills inside
switches, and a p99 delay of 0.48 s. That does not cure the collapse on 20. [A later entry](overload.md) takes it up.
