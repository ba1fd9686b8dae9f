# A reader that was away

## The problem

A stress test stopped one of two readers for 20 s at 65% load. That reader never caught up. Its output had left the nodes' memory, so each frame
was computed once for the punctual reader and again for the other, which needs 130% of the cluster. The store then filled, and input was refused.

## The design

| part | what would be computed again without it |
|---|---|
| A result is *owed* until every subscription has had its slice. While one trails by half a window, owed results go to the existing spill. | every frame |
| So does the carry wherever a snapshot may lie. | each chain of state and all that feeds it, for the snapshots that let the floor follow the reader |
| Nodes ask themselves for the outputs and slices that only the trailing reader wants. | whatever those share with the punctual reader's |
| State that nobody reads follows the punctual readers, and no longer the last. | all that feeds such state |
| A node remembers retired plans, and *recalls* old values from their nodes. | all before the last switch |

The spill already checked each copy's checksum, and was cleared for a new run and after an expulsion. It may now take all the free disk but a twelfth,
in place of a quarter, since an output as large as its input needs a third. When it is full the oldest owed copies stay, because reading those frees input soonest.

## Measured

On real processes, with `tests/large/test_reader_away.py`: three nodes of one core and 128 MiB, at 90% of their measured rate, in a debug build on a shared machine.
In one run, a reader that had missed 60 s was under 2 s behind after 0.6 s. The other reader's p99 delay was 0.81 s, and its worst 0.93 s.

In the simulator: four nodes, 25 frames a second, and six random programs a row. Work is the tasks' processor time over that of the same scenario with no absence.
These runs were made before the fourth part, and before recalls waited for grants.

| case | away | load | work | catching up took | the other reader's worst delay |
|---|---|---|---|---|---|
| no state | 60 s | 90% | 1.00 | 0.2 to 0.5 s | 0.3 to 0.6 s, as with no absence |
| state | 30 s | 20% | 1.00 to 1.01 in four; 1.09 and 1.41 | up to 0.3 s | up to 0.4 s |
| three switches | 30 s | 20% | 0.99 to 1.00 | up to 0.3 s | up to 0.3 s |
| state and three switches | 30 s | 20% | 1.00 in four; 1.10 and 1.11 | up to 0.8 s | up to 0.4 s |
| another output | 30 s | 20% | 1.00 to 1.01 | up to 0.2 s | up to 0.3 s |
| a node restarts after 10 s | 30 s | 65% | 1.05 to 1.06 | 2.4 to 3.4 s | up to 0.5 s |
| the same with state | 30 s | 20% | 1.00 to 1.43 | up to 3.2 s | **up to 5.3 s** |

The high figures with state led to the fourth part. With it, the same six programs take 1.005 times the work in all, for an absence of 15 s.
The other parts were not switched off one by one.

## Options that were weighed and not built

- **Writing a result only when it is evicted.** Evictions come in bursts, when a task needs the memory, and a value stays in memory until it is synced.
- **Keeping old plans in force** for the absent reader. Their kernels would keep their memory, and only three plans can be in force.
- **Giving replay only idle time,** so that it never delays the punctual reader. The floor would rise later, and a full store refuses input, which is worse than delay.

## What went wrong

- Recalls first had their own ids, timeouts and checks of answers. They are now ordinary requests of the node's `Puller`, so large ones wait for grants.
- The first test of unreadable copies read none. A node drops all its copies at the first block of input that it cannot read, which happened before the reader was back.
- It seemed to cure the case of [E11](bugs/E11-overload-with-state.md) with unread state: under 600 tasks ran again, where 3,220 had. Beside other changes, among them a shorter window for readers, 1,417 do. So that case stays open.
- Each part of a task's carry asked whether a snapshot may lie there, and the answer visits every stream. With 5,000 states that took 64 to 76% of a node's event loop. It is now worked out once for each view.
- Recall defined a whole task for each request, before it saw that there was nothing to recall. That took 30% of the event loop in a replay of 50 states. It now looks at the positions first.
- A search of the spill ran on into the next stream, so once there were copies each miss looked at 64 of them. With 50 states and an absent reader that took 26 to 30% of the event loop. It now stops at the stream's end, as does a search of the results, and takes 4%.

## Checkpoints

Snapshots lie only at the floor, so a crash had the punctual reader wait for a replay of the whole absence ([C86](bugs/C86-one-crash-stops-a-punctual-reader.md)). That is the last row of the table above.

| option | verdict |
|---|---|
| A second snapshot near the foremost reader | Not built. It needs new marks in the view, and room for a third snapshot on disks that the absence is filling. |
| The stand-in computes the chain too | Not built. It doubles the work with state. |
| **The stand-in copies recent carries from the owner's cache** | A wait of 19 s became 1.8 s. It uses the requests of recall, so nothing is computed for it, and an owner that restarts takes them back in the same way. |

None lies within four windows of the floor, so about 10 s of an absence can still be replayed. With one window, 2 of 40 overloaded runs with readers apart stalled in a switch. The 1.8 s were measured with one window. With four, the same case took 1.2 s.

## What is left

- Copies are single, and do not outlive their process. What a lost node had kept is computed again.
- Checkpoints lie only in caches. The replay still starts at the floor if both nodes of a shard are lost, if the stand-in has no room for a carry, or if the owner is lost before a new plan has its first checkpoint.
