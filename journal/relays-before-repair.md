# Relays before repair

## The problem

A relay is the second copy of a live block, so output waits for it. But it went through repair's queue, and had repair's manners: it waited behind older blocks, and could be dropped with no word.
Repair can afford that, since it looks at every block again. A source does not. [C519](bugs/C519-relays-dropped-in-silence.md) and [C520](bugs/C520-relays-behind-repair.md) followed.

## What we chose

- **Two passes.** Relays go first, and one that is in memory waits for no read. The disk gets up to four of their reads at once, and one of repair's. So repair keeps a fifth of the turns at worst.
- **One list of dropped relays.** Whatever takes a relay out of the sender puts it there, and its source is told in the same batch. A request that is turned down is answered too. Overdue repair drops no relay.
- **A relay is known by its label,** and an answer by its node and label. A key alone confused a flushed block with the whole one.
- **The source does not rely on being told.** A relay is late after 0.7 s and twice the usual time, whatever else its destination stores.

## What we did not build

- **Keeping a relay's body in memory.** As a rule it is sent in the batch in which it is synced, before the cache is trimmed. To pin the rest would add a kind of memory that `--memory` must count, and the runs below did not need it.
- **One pass that goes on past every block that is being read.** It would look up every granted copy after each batch of events, and give the disk a whole window of old blocks ahead of live reads.

## Measurements

Four nodes and 16 sources shared four cores of a busy machine. Each read took 4 ms more. One reader was away, a node was killed, and the other reader was watched for up to 25 s. Each figure is of one run.

| longest gap in output | before | after |
|---|--:|--:|
| behind 300 frames | 0.2 s | 0.2 s |
| behind 3,000 frames | 7.8 s | 0.2 s |

The copies of the short backlog were restored in 2.6 s before and 2.4 s after. Those of the long one took over 25 s in both.
A burst of 2,500 frames from 18 sources was not acknowledged after 45 s before. After, the whole test took 7 s.

## What is left

A receiver grants the oldest frame first, and takes repair at up to 150 MB/s. On a disk that writes more slowly than that, with many senders, repair may fill the queue ahead of live blocks. That is from reading, and was not staged.
