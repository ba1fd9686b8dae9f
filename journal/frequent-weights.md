# New weights every 10 s

2027-01-04. A table goes round a silent node at once, children get its chunks from memory, and kernels are built straight from chunks.
In the model that raises p99 delay by 0.10 s on an undisturbed cluster, and by 0.42 s under drift, where the aim was 0.25.
Real processes accepted six updates of six under drift, at 900 MB/s on 10 nodes, but the machine was too crowded to compare their delays.

## The problem

With a lead of 2 s, a version that is sent 6 s before it acts must be on two nodes within about 4 s. Uploading 256 MiB takes 2.1 s of those.
`scenarios/tables/weights.toml` is this case, and `steady.toml` is the same without updates.

## Why updates were refused

A client uploads to two fixed nodes, the roots of a tree. If either froze, the client waited 3 s for it, and sent no further chunks to the other.
A root that had been passed over then fetched four chunks for every 400 ms of getting none, and its half of the tree waited for it.
A child waited 2 s for a frozen parent.

Now the client and the children turn elsewhere as soon as a node is silent, by the same measure as all other requests.
Each root fetches from the other the chunks that the client skipped, and all the rest once the upload has stopped.

`scenarios/tables/paused-root.toml --nodes 6 --rate 300MB/s --seed 4` freezes a root for 3 s, 1.5 s into each of two uploads. Before, one update
was refused as too late. Now both were accepted. That is one run of each. A pause that began 0.5 s into the upload was survived before, too.

## Why delay rises

A profile of six nodes showed about 0.33 core-seconds for each node and version: 0.14 to build, 0.08 to write to a folder in memory,
0.08 on links, and 0.03 to read chunks again for children. For delay we taught the simulator's `drift` example updates and builds. Its costs are
those of a slower processor, where a version takes 0.56 core-seconds. It holds 3.5 GB/s undisturbed, so these are at 2.5 GB/s:

    cargo run --release -p retune-sim --example drift -- scenarios/tables/weights.toml --rates 2.5 --seeds 3

| | seeds | mean p99 delay |
|---|--:|--:|
| undisturbed, no updates | 3 | 0.36 s |
| **undisturbed, as built** | 3 | 0.46 s |
| drift, no updates | 6 | 1.02 s |
| drift, before | 6 | 1.69 s |
| and silent nodes are passed over | 6 | 1.69 s |
| **and chunks stay in memory for 200 ms** (built) | 3 | 1.44 s |
| in place of that, uploading at 80 MB/s | 2 | 1.57 s |
| in place of that, building at the lowest priority | 2 | 1.54 s |
| in place of that, if building cost nothing | 2 | 1.40 s |

We had guessed that builds starve on slow nodes, and stall output when the version acts. They do not: slow nodes are dealt few frames, and have time.
The worst delays come when an update meets the trough of the drift. There the fast nodes are already full, so each second that a version costs them
is a second of delay. Only a cheaper version helps. A slower upload spends the margin against refusal, and a lower priority would slow every switch, so we took neither.

Builds now read a table in runs of one chunk, which need no copy. The model does not count that.

## On a quiet machine

Twelve drifting nodes on the EPYC with AVX2 only, at fbb7b77 and 960 MB/s, one run each with seed 9203. All six updates were accepted.

| | median delay | p99 | core-seconds a GB on nodes |
|---|--:|--:|--:|
| `steady.toml` | 0.80 s | 1.52 s | 7.23 |
| `weights.toml` | 1.22 s | 1.79 s | 8.25 |

So p99 rose by 0.27 s. The difference in processor time is 0.8 core-seconds for each node and version, over twice what a profile on Zen 5 shows. We have not profiled that machine.
The dealer could not see the processors' queues at that commit, so it could not deal around a node that was building.

## What is left

Slow nodes have time to spare, and could do all the forwarding. A kernel could be built from chunks as they arrive, which would save reading them back.
