# Changing tables without a stall

## The problem

Updates were exact from the start: the simulator makes about one for each seed. Whether they were *prompt*, and whether
output noticed them, had never been measured. So scenarios gained `[updates]`, whose checker puts each version where the
cluster said that it would be. That found three faults, and reading the code found three more.

All figures are single runs on a shared 32-core machine, with other work taking most of it.

## Output stalled for two seconds when the weights changed

`retune bench scenarios/tables/updates.toml --seed 1`: the main job on 12 one-core nodes, at 500 MB/s, with a lead of 5 s.
The wait is from the request until the update's position falls due.

| | longest stall | peak memory, of 2,000 MB | wait for gains | wait for weights |
|---|--:|--:|--:|--:|
| at first | 2,173 ms | 2,009 MB | 5.6 to 6.5 s | 6.2 to 6.5 s |
| kernels share their weights | 773 ms | 1,499 MB | 4.9 s | 6.4 to 6.6 s |
| and the upload is paced | 254 ms | 1,500 MB | 4.9 s | 7.5 to 7.8 s |

A kernel has one version of each table. An update in the middle of an output breaks the fused chain for that one task,
and the shorter chain was built on the spot: 256 MiB of weights read and rearranged, by a worker, with output waiting.
New gains likewise made every node rearrange weights that had not changed.

- *Round every position up to a frame.* It avoids the break, but `--at` promises any sample.
- *Build the shorter chains ahead.* Two more copies of the weights on each node, for one task on one of them.
- *Share the arrangement* between all kernels with that version and slice. Chosen: it takes memory away and adds none.

What was left came when the table arrived, and not when it took effect. Spread at once, it kept every core busy for most
of a second. At 128 MB/s it costs 1.2 s more of waiting, which is the better trade for a table that changes rarely. The
first upload of a run is not paced.

## The lead was wrong after a change of leader

The lead in positions was the rate of the last 2 s times the lead in seconds, ramped up from nothing by each new leader.
A new leader's first reading is stale, so its second looked like a burst, and the horizon only rises. With thirty updates,
one a second, through a killed and a frozen leader at a small shape, those that found a leader waited:

| | least | most |
|---|--:|--:|
| by the recent rate | 2.3 s | 8.1 s |
| by the trail of ingress, with the last leader's lead inherited | 4.8 s | 5.1 s |

The short waits were the worse half: a second change of leader just then would have stalled output. An update that is
asked for while there is no leader waits for one, 7.2 s in all. `submit --keep` had the same flaw the other way round: as
a stream paused, the rate sank and all that had been kept was released.

## Found by reading

- An update was known by its hash. If another displaced it, and its contents had been in force before, it was reported
  as done at that old position. Each now has a random number.
- The history grew without bound inside one value of etcd, which takes 1.5 MiB: a day and a half of updates every 10 s,
  and then no commit would have succeeded. It is now capped, and `tables --save` keeps the rest. Nor did anything count
  or limit the memory of versions that were waiting.
- "The earliest position that will do" was the horizon, which on a flowing stream has passed before anyone reads it.

## What is left

Nodes keep no contents for the sake of history. Doing so would fill their disks at 256 MiB a version, so a client saves them.
Ingress that stalls for over 3 s and then catches up still pushes the horizon too far for a few seconds.
