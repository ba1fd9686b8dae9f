# A run that starts sooner

2027-01-10. On 200 machines `submit` took 13 to 28 s, and we blamed the 256 MiB of tables. They were the lesser of two causes.

## Memory

Before a node builds its kernels, it touches the memory that its frames will use: 18 frames for each core, or 4.6 GB on four cores.
One thread did that, and the kernels waited behind it. On [sixteen virtual machines](real-machines.md) the tables had spread in 3 to 7 s of the 4 to 19, and this was the rest.
On 200, where `submit` took 29 to 32 s, a profile showed 13 to 17 s of processor time in that thread.

Now each core touches a part, and the kernels wait only until one core's part is resident. The rest follows at the workers' priority, while sources open.
Two nodes of four cores on one machine, with small tables, took 1.2 and 2.1 s to start a run. They now take 0.5 and 0.6 s, and have all 4.8 GB resident 3 s later.
We could not time it on machines whose host has yet to provide the memory.

## Tables

They went down one binary tree, whose inner nodes sent every chunk twice. The first plan waits for all nodes, so the weakest inner node set the time, at half of its link's rate.
Now even chunks go down one tree and odd chunks down another, whose inner nodes are the first one's leaves. No node sends more than it receives, so the bound is the weakest node's own download.

| | one tree | two trees | bound |
|---|--:|--:|--:|
| the lab: 64 MiB, 14 links of 100 MB/s, of which three have 30; a first run and a second | 6.4, 5.9 s | 5.0, 4.7 s; 5.1, 4.6 s | 2.2 s |
| the model: 256 MiB, 200 links of 105 to 300 MB/s, round trips of 40 ms | not run | 5.0 s | 2.6 s |

The model's command is `examples/scale.rs --nodes 200 --cores 4 --sources 2 --frames 1 --link 0.3 --seconds 1 --from-submit latency=0.02,uneven-links=0.35`.
What is left is probably the filling of the pipeline, since a chunk is 4 MiB and is synced at each level. Smaller chunks would change what is stored.

A swarm, in which nodes tell each other which chunks they have, would spare weak nodes all sending. It needs a new message and cannot beat the bound, so we did not build it.
