# The simulator

## The problem

The promises fail in rare orders of events: a second disk lost while a restarted source is still asking what the
first one had. Real processes meet a few dozen faults a minute, and a failure among them cannot be replayed.

## What it is

`crates/sim` runs the five production state machines, the tuner inside the controller, and the real executor on real
bytes. Only the clock, the network, the disks and the control store are made up. A seed draws one or two random
programs, 2 to 24 nodes (`--nodes` goes to 1,000), clients with bad habits, switches to random plans, table updates,
and a few faults. Four faults in ten are aimed at a step of a switch. Each scenario keeps to a few kinds of
fault, so that rare pairs meet often.

```
retune sim --seeds 0..1000         # about 0.15 core-seconds a seed
retune sim --seeds 2696 --trace    # the same seed again, with every message
cargo xtask plant                  # shows that the checks can fail
```

| fault | how it is made |
|---|---|
| kill, power loss, power cut of all | unreported writes may or may not survive, and freed blocks may return |
| a disk that comes back intact, stale, from an earlier run, empty, or never | never so that the last copy of anything goes |
| pause, slow node, clock step either way | of any one process |
| isolation, partition, one-way, slow or lossy link, broken connections | as TCP shows them: delay, or the loss of a connection's tail |
| full disk, failed sync, flipped bit | a flipped bit is found only when the block is read |
| the leader dies or is deposed; the control store is down, uncertain or rolled back | the store is one box, so a member of etcd is tried only on real processes |
| a source restarts, lives on as a zombie, or sends other bytes; a consumer dies, lags or stops | |
| drain, rolling restart, a new node | |

The observer knows only what clients sent and got and what is on the disks. It checks two synced copies at every
acknowledgement and every free, one content for each position, every output against the reference, each node's memory,
and in scenarios without faults the stall at a switch. Then everything heals, and the stream must end.

It does not model bandwidth or torn records. `crates/store` is fuzzed for the second on a disk of its own.

## Choices

- **Real bytes, not symbols.** Random programs are made of a stage that hashes all it may depend on, so any slip
  changes every byte. That cost a fifth of the time until each lane's bytes were found once and not for each token.
- **Bugs are planted in a copy of the source**, and not behind a feature, so production code has no switches for
  being wrong. A test fails when the line that a bug replaces has moved.
- **A bug counts as caught only by the promise that it should break.** Our first "history off by one" broke 59 of 120
  seeds, and not one of them through wrong output, so it showed nothing about that check. Our first "no removal of
  repeats" doubled the requests at each switch until it took 6 GB.
- **Garbled messages.** Noise seldom decodes, so one test sends nodes and controllers copies of real messages with
  a few numbers changed, and asks only that nothing panics.
- **The tuner needs long runs.** It never acted in our first scenarios, which last 2 to 5 s and reported no processor
  time. One seed in 24 now runs for 15 to 30 s with nodes that slow down.

## What it found

| bug | effect | cure |
|---|---|---|
| Repair moved a block to a node that had answered a survey, from one that then lost its disk and answered too | a restarted source missed acknowledged input, and could have written other bytes; 1 seed in 5,000 | only answers under the newest roster count |
| A table went back to contents that had just expired. The controller believed reports from before the nodes dropped them | a version in force was on no node, and the run hung; 1 in 5,000 | reports say which view they speak under, and the operator uploads until the version is set |
| A new plan fused an output with state whose own reader lagged, or that nobody read | a stall of a second or more at the cut | the controller picks another plan, or waits 15 s and refuses (`controller/stalls.rs`) |
| A plan written by hand had units that took over 500 ms to fill | a stall at the cut | its spans are cut to a frame, and `why` says so |
| State that nobody read caught up for a snapshot, and being oldest took every turn | a stall of 0.7 s | it gets every other turn |
| A new placement passed over a holder that was at work; its word that it had finished held off those now asked | a stall of 0.8 s | only candidates' claims count |
| A write from the last run was still under way | a source was told that it contradicted itself | it is told to try later |
| A controller with a rolled-back store opened a source as if it were the first | the source was told that the stream was empty | no source is opened before a node has joined |
| A source reported far more than it had stored | nodes took on endless work, and 14 GB | it is believed only as far as the nodes' reports bear out |
| A source reported absurd counts | the tuner's sum overflowed | such reports are turned away |
| A journal's leaf was written in the place of its head (the store's own fuzzing) | it decoded as a head, and opening the store panicked | heads must be well formed |

Earlier seeds led to these, each with its own commit: a source relied on found input before it was on two nodes; an
evicted task withdrew the requests that older work depended on; status did not count scarce tables and snapshots; a
forgotten node's partners were not waited for; a disk once in trouble was shunned for ever; and a slice was delivered
from beyond the stream's end.

## A wrong turn

The check on stalls had been eased twice: once to allow for whatever a plan's units take to fill, and once to let a
consumer wait while another caught up. Both looked like faults of the check. Put back, it failed 6 of 1,700 calm
scenarios, and all but one were the three real stalls above. What is left of the easing: between two outputs of
*one* plan that was written by hand, its own bursts count as natural spacing. At a cut nothing is allowed for.

## Planted bugs

Of 120 seeds, these many broke the promise that the bug should break. With no bug, none did.

| acknowledge on one copy | before the sync | trim too early | history off by one at a cut | stale state | no removal of repeats |
|--:|--:|--:|--:|--:|--:|
| 120 | 120 | 46 | 59 | 43 | 39 |

## Still open

We meant to run 100,000 seeds and reached 42,000, over four builds; 27,179 had a fault inside a switch. Eleven
failed, none with wrong output, and four of those are cured above. The seeds below are as they were numbered then.

- **Stalls**, in about 1 calm scenario in 1,600 (16201, 22645 and 41617). In the first, under a backlog, a
  node does the oldest work first, so a consumer that is far ahead waits for a second while another catches up on that
  node. The others (522 ms and 1 s) have not been looked into.
- **Slow recovery**, in about 1 seed in 14,000 (19015, 25215 and 38283). In the first, memory is tight and no snapshot has
  been made, so after several crashes a chain of stateful pieces evicts and recomputes its results again and again.
  Output crawls, and misses the deadline. The others look alike.
- **A source that never went on** after all was healed (39608). It has not been looked into.
- The controller sees which outputs are read, but not which slices. So a consumer of a slice, with nobody reading the
  rest, could still be stalled by a plan that splits the state otherwise. No seed has shown it.
