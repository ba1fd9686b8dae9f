# The next observation

2027-01-08. A replacement is a guest that is committed together with the removal of all older outputs. A run forgets the guests that have left, and their numbers become gaps that take no memory.

## The problem

To change the program took an `add` and then a `remove` for each output, and a failure between them left both running. The planner added up the two programs' loads, though they never
work on the same input. And the log of amendments kept every guest, so the 229th small one was refused for good. That is one night of five-minute scans.

## Replacing

The options were weighed on paper.

| | against it |
|---|---|
| The client calls `add` and `remove` | It is not atomic. |
| A new kind of amendment | Snapshots' names, readers' ends and the simulator's oracle would each need a new case. And the host's outputs would lose their end when the first replacement was forgotten. |
| **One commit with an `Add` and its `Remove`s** | Readers cannot see from a proposal that their end is coming. So it must lie ahead of the input, as a removal must. |

The new program is planned and judged in a graph where the old one has retired. Its pieces are then put beside the present plan's, so no old state moves.

The first version asked the nodes how far the input had got only when the request arrived. An outside check cut the leader off from its clients. The request waited for 2.3 s, and was accepted
28,000 samples too late, so that the old readers ran past their end. The nodes are now asked every 250 ms until the commit.

## Forgetting

Stages and streams are indices into vectors, and every task makes several vectors of that length.

| | against it |
|---|---|
| Keep a retired stage for each old number | Memory and the time of every task grow with the run's history. |
| Use numbers again | Each guest's tokens count from zero. A late request, or a value in a cache or on a disk, could match the next guest's. |
| **Sparse vectors,** `Numbered` | An index costs a walk over the gaps. There is usually one gap, or none. |

An index in a gap gives a placeholder that looks retired, so no handler of messages needed a new check. The type has its own `enumerate` and `position`, which give numbers.

Simply dropping a guest's entries from the log would have been wrong in three ways.

- **A guest may read a stage that only a forgotten guest kept alive.** That is the documented way of chaining guests. Without the forgotten one, the stage has ended before the next reads it.
  So the compacted entries have all additions first, and then the removals.
- **Where a retired stage ended may depend on a forgotten guest.** A process that followed the log and one that starts afresh then differ in that, so the fingerprint leaves it out.
- **Snapshots are named by a revision.** The compacted log keeps the one at the floor, and leaves alone the entries that the floor has yet to pass.

Both new records are variants at the end of `Amendment`, so older stores need no migration.

Tests found two mistakes in readers. One that had been paused until its output was forgotten saw an ordinary end, since the placeholder has no tokens. One that had read up to a guest's fault failed later, when the guest was forgotten.

## Figures

`CHANGES=10000 pytest -s tests/guests/test_many_changes.py -k replaced` made 10,000 replacements in 45 minutes, each with a table of its own, and checked every output.
It was one run of the development build on three nodes, with the embedded control store. Memory is anonymous resident memory.

| Changes | Controller, MiB | Largest node, MiB | Control store, KiB | `status`, bytes |
|---|---|---|---|---|
| 500 | 12.4 | 9.5 | 208 | 5,294 |
| 2,000 | 18.3 | 10.6 | 472 | 4,198 |
| 5,000 | 18.1 | 10.1 | 352 | 4,777 |
| 10,000 | 19.1 | 10.8 | 524 | 6,061 |

The controller's early growth was not traced. It ends at about 2,000 changes.

The standard chain at full size and 100 MB/s replaced itself twice, on three nodes that shared three cores of a very busy machine. It was one run of the development build.
Outputs were 671 ms apart, and each cost is the nodes' processor time over 20 s.

| | `replace` took | Longest gap until the old program had retired | The same among the 15 outputs before | Core-seconds for a GB |
|---|---|---|---|---|
| submitted | | | | 3.45 |
| replaced | 3.5 s | 826 ms | 781 ms | 4.00 |
| replaced again | 2.5 s | 928 ms | 832 ms | 4.24 |

The simulator caught both planted bugs: an old output that goes on, in 16 of 16 seeds, and numbers that are used again, in 8 of 8.

## Not done

- The tap copies the whole input, which is the likely cause of the higher cost. The first kernel could read the input in place, with the tap's offset.
- Only the last 256 names stay taken. If a name comes again after that, a saved history of the tables lists only its last guest.
- A stream at rest may forget nothing until it moves again, because its old plans stay.
