# Long firings in short steps

2027-01-04. The graph's builder rewrites a stage that pops many tokens. A sum becomes partial sums for each frame and a
running total; any other stage gets a stage before it that holds its tokens. Both are ordinary state, so snapshots,
switches and recovery serve them as they are.

## The problem

The frame was one firing of the slowest stage, halved down to 256 MiB, and that stage was fused with the chain. So with
`integrate = 1600` one task computed 1.7 GB, and the main job reached 56 s of delay at 1.8 GB/s. At 16,384 the program
was refused, and its 17 GB for each output would not have fitted on the disks either. A stage that popped 300 outputs
gave every other output a frame of 155 MB.

## Sums

`detect` becomes `detect:partial`, which is fused into the chain's kernel and dealt by time, `detect:total`, which has
state, and `detect`, which passes on every finished total. A partial sum is 2 MiB for 64 MiB of input, which is what two
consumers took before. It is a `u64`, or two where the bounds of the beams say that one could overflow. `sum`, `mean`,
`max`, `min` and `decimate` do the same. Floats skip the partial step, since their order defines the bits.

Fixed rates cannot say "push once in 256 firings", nor cut 1,009 spectra into equal parts. We weighed these on paper:

| option | why not, or why |
|---|---|
| Parts whose length divides the integration | A prime has only parts of one spectrum: 2 MiB for each MiB of input. |
| Parts of nearly equal length, with the frame to match | The frame is a whole number of positions, so the parts drift across it, and in time each task needs half of another node's frame. |
| Stages that push only in some firings | Every count of tokens in the compiler and the executor would change. |
| **Two new strides for reads** | `Parts` cuts at each frame and at each end of an integration, and `Last` sees one token of those that it pops. Only the methods of `Read` know how. |

Each integration must have the same number of parts, or the rate would not be fixed. One that touches fewer frames than
another makes up the number with a part of one spectrum. For 1,009 that is 17 parts for 15.8 frames.

## Other stages

A written stage cannot be taken apart. If its stream is thin, a copying stage marks its tokens as *held*: they are in
the carry, and so in snapshots, and the input behind them is freed. 300 outputs are 300 MB, in place of 20 GB. The held
tokens are split over enough nodes that each has a thirty-second of its memory in them, and the long stage is fused
with nothing that another output waits for.

Copying that carry into and out of every task would move 300 MB for each 64 MB frame. Units of 16 frames would have
spread the cost, but needed exceptions in the search for plans, the window and the switch. Instead the carry is named in
chunks of 16 frames, and a task passes on the full ones by reference.

## What rare outputs broke

Much of the protocol took the position of a consumer's next output for the position of the work. That can now be minutes ahead.

- The cut of a switch stays near the input, and a snapshot beyond the cut is enough to retire the old plan.
- The floor follows in steps, and it stands in for progress between outputs. Otherwise live tasks would count as replay.
- Nodes set aside requests that are far ahead, so nothing drove a very long integration but its snapshots. `node/lookahead.rs` does now.
- Only the total asks for partial sums, so it asks as far ahead as a consumer would, and not 32 units.
- The simulator found a deadlock. Only the first request of each stream is tried elsewhere when it is stuck, and a request for
  a later chunk of a snapshot sat behind one that was waiting for it. Snapshots now have a queue of their own.

## A node that stops under the total

A stand-in starts only after a second of silence, and must catch up from the snapshot. So two nodes keep each total, and the
first answer wins. In a light version of the chain at 40 frames a second, each of 6 nodes was paused for 3 s in turn:

| totals | worst delay, three seeds | median |
|---|---|--:|
| on one node | 872, 904 and 1,130 ms | 33 ms |
| **on two** | 206, 221 and 186 ms | 32 ms |

At full size the second total raised the traffic from 1.59 to 1.62 bytes for each byte of input. One pair of runs of
`scenarios/long/pauses.toml` went the other way, with a p99 of 3.4 s on one node and 5.5 s on two. But other processes had 70%
of the cores, and in both runs whole seconds passed in which no source was served, so that pair decides nothing.

## Measurements

These are single runs of 32 to 50 s under the main job's drift, with data folders in memory and the development profile.
Other processes took 54 to 76% of the cores, and the main job itself failed at rates that it holds on a quiet machine. So they
show what a byte costs and that every output was right, but **not** the sustained rate.

| scenario | offered, MB/s | p99 delay | core-s a GB | peak memory, MB |
|---|--:|--:|--:|--:|
| `main` | 1,200 | 2.2 s | 3.11 | 1,503 |
| `long/integrate-1009` | 1,200 | 3.1 s | 3.14 | 1,514 |
| `long/bandpass` | 1,200 | 1.5 s | 3.24 | 1,515 |
| `long/integrate-16384` | 700 | 0.3 s | 2.62 | 1,500 |
| `long/search-16384`, beside a compiler and then without | 1,200 | 14.8 s and refused; 0.47 s | 2.84; 3.13 | 1,517 |
| `main`, twice | 1,500 | 2.6 s; 6.5 s and refused | 2.85; 3.10 | 1,500 |
| `long/integrate-1600`, before and after the change below | 1,500 | 13.5 s and refused; 1.6 s | 3.15; 3.03 | 1,605 |
| `long/search-16384`, the same | 1,500 | 8.1 s; 12.8 s, both refused | 2.93; 2.76 | 1,655 |

The first runs at 1,500 MB/s showed cores going idle just before each output although there was a backlog. A consumer asked for
only one token of a rare output, so nothing beyond it was wanted. It now asks for two more than its window.

## Left

A stage on a loop is not rewritten, nor a written stage that pops many frames of a large stream. The cost model does not count
the second total.
