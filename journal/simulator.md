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
| full or hung disk, failed sync, flipped bit | a flipped bit is found only when the block is read |
| a small disk that counts pages and journal entries | as the real store does, in some of the scenarios whose memory is ample |
| reads that fail or return wrong bytes, on one node or all | for up to 8 s, with no byte harmed |
| the leader dies or is deposed; the control store is down, uncertain or rolled back | the store is one box, so a member of etcd is tried only on real processes |
| a source restarts, lives on as a zombie, or sends other bytes; a consumer dies, lags or stops | |
| a request arrives again, or an abandoned `stop` arrives at last | up to 20 s late, at whichever controller leads then |
| drain, rolling restart, a new node | |

The observer knows only what clients sent and got and what is on the disks. It checks two synced copies at every
acknowledgement and every free, one content for each position, every output against the reference, each node's memory,
one answer for each request, that no run ends unasked, and in scenarios without faults the stall at a switch. Then everything heals, and the stream must end.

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
| The only copy of an unacknowledged block rotted, and its node went on owning up to it | a restarted source tried to adopt it for ever; 1 in 20,000 | a damaged block that no other node knows of is passed over, once all have answered |
| Under a backlog a node did the oldest work first, whoever waited | a consumer that was ahead stalled for 1 s; 19 of 200 runs of one program | subscriptions take turns (`node/work/turns.rs`), which replaces the rule for unread state |
| A plan was retired 2 s after the foremost consumer had passed the cut | one that trailed waited 0.7 s for state from the snapshot | a plan with state stays while such a consumer advances |
| A switch came before a consumer's or a source's first report | lagging state went unseen, and output stalled for 0.7 to 1 s | a consumer reports as it subscribes, and in its first window may be as far as the input |
| With little memory, carry that had been taken up was dropped first | each lost value cost its chain again from the snapshot; 4 of 2,038 such seeds missed the deadline, and now 1 | carry is thinned out evenly (`node/results.rs`) |
| A deposed leader had missed the start of a run, and still answered | a consumer was told that its program was stopped | a leader of an older term is hung up on |
| A switch that stops the world came one unit after another switch, with no output between the cuts | the oldest plan was never retired, and the run hung; 1 in 48,000 | it is retired once drained, if any later plan is held |
| A node at the root of the tables' tree had refused an upload, and waited for it all the same | output reached the new version first, and stalled for 0.5 s | it fetches at once a version that has its position |
| One source ended its input early, and another input carried the floor past that end | a longer source's surplus was dropped and acknowledged, against promise 1; 1 in 48,000 | it is refused, and so is a new incarnation, since nothing shows how far the last one got |
| `status` spoke of the controller's draft | it said "idle, no single copies" of a `stop` that was never committed | it speaks of the committed view |
| A subscription did not say which slice it read | a plan that joined the slices waited for the state of the rest, and that state's catching up kept the reader's task from memory; stalls of up to 3 s in 15 of 400 runs of one program | the slice is in the view, `awaited.rs` follows it shard by shard, and each shard with state is admitted by itself; none in 1,000 |
| Every silence of 0.2 s set a stand-in for state going from the snapshot. Its needs sent those before it back too, and the waits for them set more going | with little memory, exact output that crawled; 3 of 120 runs of one scenario | see below |
| A dead consumer's last report arrived after its successor had begun further back | the floor passed the successor, which failed; 1 in 30,000 | a confirmation counts only from a view that has the newest subscribing |
| A holder finished a task and said so just before a new placement passed it over | the others held off for 0.8 s | its word is forgotten with the placement |
| Three plans with state overlapped on a node with little memory | 1.4% over its allowance | results give up their last tenth |
| A claim on the first task of its kind said "0 ms", while its node reckoned with 100 ms | two claims crossed and both nodes gave way, twice; a stall of 0.6 s | both are reckoned alike |
| A source was much longer than its neighbour (the independent check, on real processes) | it waited for ever at the limit | it is refused there |
| A drain that still waited was tried again after it had been undone | the node stayed out of service, and the loss of another stopped the run | undoing it ends the wait |
| A request of the last run was judged by the new run's plan | a process panicked; 1 in 80,000 | such a task is no task |
| A source was refused because the floor had passed its input's end, and then the leader changed | only reports had shown how far it got, so the other inputs waited for ever; 51 of 100 runs of a script | the committed `ingested` mark counts for every source |
| One input ended, and state went on feeding a join that would never fire again | the carry grew with every frame, until no snapshot fitted the disks; 3 of those 100 | a stage that has had its last firing needs nothing (`Graph::first_needed`) |
| A plan written by hand had spans of 228, 24 and 228, and the one before it had been slower still | the short unit that straddled a long one's end waited for the whole next; a gap of 527 ms (73705) | the wait is added up along each path, and a slow plan excuses no successor |
| A node counted a packed block at its plain length, which a tiny one exceeds | up to 5% over its allowance, in 7 of 600 seeds with little memory even once writes were counted rightly | bodies count as they are; see [packing](packing.md) |
| The cure for three overlapping plans let results shrink to nothing, also for a new plan that only waited for its carry | each unit of the old plan cost its whole chain again, and output crawled; 1 of 10 runs of that scenario | what is set aside for carry that has not come is left to results meanwhile |
| The cushion filled a consumer's small buffer (1,000 nodes, seed 5) | it could ask for no more, and a backlog crawled at one buffer in half a second | a cushion takes half the buffer at most |
| An operator's request reached a controller whose store had been rolled back (795) | it was told that its program was stopped | no reply of such a controller is believed, and the request fails with the true reason |
| A journal's leaf was written in the place of its head (the store's own fuzzing) | it decoded as a head, and opening the store panicked | heads must be well formed |

Earlier seeds led to these, each with its own commit: a source relied on found input before it was on two nodes; an
evicted task withdrew the requests that older work depended on; status did not count scarce tables and snapshots; a
forgotten node's partners were not waited for; a disk once in trouble was shunned for ever; and a slice was delivered
from beyond the stream's end.

## A wrong turn

The check on stalls had been eased twice: once to allow for whatever a plan's units take to fill, and once to let a
consumer wait while another caught up. Both looked like faults of the check. Put back, it failed 6 of 1,700 calm
scenarios, and all but one were the three real stalls above. The last of the easing, which counted the bursts of a plan written by hand as natural
spacing, is gone too: without it 3,000 calm scenarios failed no more often. Nor does a rotten copy on another node
count towards two any more when a block is freed. An acknowledgement still counts a copy that has rotted since its sync.

## Slow recovery

Thinned carry made the crawl rarer, and we took what was left for a want of memory. It was stand-ins. Runs of seed 3015's
scenario that missed the deadline:

| a task with state gets a stand-in | failed |
|---|--:|
| after 0.2 s of silence, or 8 s without an answer (as it was) | 3 of 120 |
| after 0.2 s of silence only | 3 of 120 |
| when the link is lost, or after 8 s without an answer | 0 of 120 |
| after 1 s of silence, or 8 s without an answer | 1 of 240 |
| after 1.5 s of silence, or 8 s without an answer | 2 of 240 |
| after 1 s of silence only | 0 of 240 |

We took the last, with 60 s without an answer as a last resort. The 8 s had never been of use: they moved one unit at a
time. The price is that output with state now waits 1 s for a node that loses its power or hangs, where it waited 0.2 s.
A killed process closes its links, and is replaced at once as before. Calling off stand-ins once the node spoke again had
changed 3 failures in 144 to 2, and waiting 0.5 s had changed nothing.

## Where the simulator was wrong

It took an older incarnation's lone block with the same bytes for a third copy, which the cluster rightly does not trust, and
so destroyed both true ones (9705). Our first cure never relied on such a block, and for a while its check of `status` did the same,
and blamed the cluster for a block that was settled and safe (64280). That cure also spared the *first* loss, which promise 1 covers.
Now an older block is passed over only once a fault has destroyed a newer copy. A script for that case loses 295 disks in 300 runs,
where it lost 181, and the cluster survives them all.

Packing was at first kept apart from scarce memory, since it broke the allowance. Counting the true lengths left 3 failures in 1,500 such
seeds, and evicting tasks that had grown left 1 in 2,000: the oldest task is never evicted. Opening the bodies left none in 3,000. What a
worker unpacks is now counted as well. What the state machine itself copies or unpacks is still not seen from outside.

Seed 94108 made no progress, and the cluster was right. An unacknowledged block was damaged on its only node, and another node never
returned. From inside, that is an acknowledged block with both copies out of reach, so a restarted source waited, and `status` said to
`retune forget` the absent node. The simulated operator did so only when two nodes were in doubt. It now also does when a damaged
block that a restarted source needs has no sound copy on any disk. A second reader judged that, and had it narrowed to the present run.

Our first cure for `status` made it wait for the commit. Then it said nothing while the control store hung, which is when it is wanted.

## Planted bugs

Of 120 seeds, these many broke the promise that the bug should break. With no bug, none did.

| acknowledge on one copy | before the sync | trim too early | history off by one at a cut | stale state | no removal of repeats | a table before the horizon | other bytes accepted |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 120 | 120 | 45 | 58 | 44 | 39 | 29 | 9 |

### A planted bug that was caught only by luck

After [the rule of two hosts](lost-hosts.md), "let a node return after a source has gone on without it" broke `ExactOutput` in no seed. A few commits later it did in one.
Five more seeds broke `OneContent`, when a task was given the replaced bytes after the holders' return. That is a true catch, but it ends the run before a reader is seen to be harmed.
The scripts had to hit, by the clock, the few milliseconds between a block's second sync and its receipt.

`Fault::ForgetNextHolders` waits for that sync instead. It then cuts off the two holders together with the consumers, and restarts the source with other bytes.
The holders compute the block's output, and the consumers buffer it but take it only after the cut has healed. Nothing but the expulsion makes them discard it.

The table has how many of 24 seeds broke each promise with the bug planted. Every script uses the new fault.

| the consumers | the replaced frame | `ExactOutput` | `OneContent` |
|---|---|--:|--:|
| crash, and return after the holders | 5th of 16 | 0 | 4 |
| are paused | 5th of 16 | 0 | 16 |
| are cut off with the holders | 5th of 16 | 4 | 16 |
| only stop reading | the last | 0 | 3 |
| are paused | the last | 4 | 8 |
| are cut off with the holders (chosen) | the last | 18 | 2 |

With no bug, 200 seeds of the chosen script pass. In 157 of them, and in 18 of the first 24, the holders ran a task after the cut and were expelled. The test demands that of half its seeds.
The older scripts stay, since they show what the returned nodes themselves go on to compute.

## The long sweep

Seeds 0..100000 ran on 9988523, and **none failed.** 64,784 had a fault inside a switch. They made 339,765 switches under 462,953 faults, and 725 million
outputs were checked. The longest stall in a switch without faults was 419 ms. It takes about three core-hours, in a plain release build.

| nodes | seeds | commit | failed | had a fault inside a switch |
|--:|--:|---|--:|--:|
| 66 | 0..200 | c386fc3 | 0 | 124 |
| 200 | 0..40 | 314da62 | 0 | 28 |
| 1,000 | 4..12 | 9988523 | 0 | 7 |

The same 100,000 had three failures on c386fc3, with checks for overflow (75887, the undone drain; 79029, the panic; and 73705, the long units), one on 30a6080 (94108), and none on 314da62.
Earlier sweeps, each on a commit of its own, had 11 failures in 42,000 seeds, 10 in 48,000, 3 in 30,000 and 2 in 49,000.
Three of the first (22645, 38283 and 41617) no longer failed on the next build, and were never traced.

Since the fixes, 14,000 fresh seeds ran on 96a15e68, from 7100000 on, and none failed. 20,000 ran on abf3520, from 7300000 on, and one failed: [A31](bugs/A31-stray-freed-before-it-was-compared.md).
A seed now takes about 0.26 core-seconds, and the 100,000 have not been run again. On 96a15e68 `cargo xtask plant` caught 16 of its 17 bugs. A new test catches the last, the return of an expelled node.

## Still open

- A plan written by hand is taken as it is while no input flows, since nothing shows yet how long its units will take to fill.
  It may then deliver in bursts of over 500 ms, also while the next switch replaces it.
- Memory is bounded for three overlapping plans with state only as far as the sweep shows: each may always admit its oldest task.
- A damaged, unacknowledged block together with a node that never returns holds a restarted source until that node is
  forgotten, as above. The block's checksum is known, so a source that sends the same bytes could be let through; that is not built.

## All planted bugs

2027-01-08. We ran all 45 on 79924479. Each of the 21 in the protocol broke the promise that it should. So did 20 of the 24 that have tests of their own. The other four had never been run:

| bug | why it was missed | what we did |
|---|---|---|
| An antenna's lanes change places. | The test failed, but by a panic in the oracle. | The oracle reports it, in 50 of 50 seeds. |
| The fingerprint lacks the initial tokens. | The odd node joined after the first frames had been read. | We added readers that start late. 3 of those 12 seeds give wrong bytes. |
| A guest that a reader relies on is evicted. | No guest was slow enough to be evicted. | We added slower ones. 1 of those 16 seeds catches it. |
| A best-effort guest gets an ordinary turn on the cores. | It delays no host, since every guest gives way to its host. One seed panicked, which was [a real bug](bugs/C72-panic-after-a-slow-guest-left.md). | We replaced it with a grosser one, which puts the guest first. That is caught. |

## Fresh seeds after rehearsals

2027-01-08. We ran 16,000 seeds on 9f34d88f, from 41000000 on. A seed now takes about a core-second in a development build, so we did not reach the 100,000 that we had meant to run. None gave a wrong answer or lost data. Three failed.

- In 41002597 a switch stalls for 1.3 s. That came with rehearsals, and is filed under [E11](bugs/E11-overload-with-state.md).
- In 41008088 and 41011472, two nodes die for good, and `status` asks for `retune forget`. The simulated operator was refused once, because one of them was not marked down yet, and never asked again. It now does, and both seeds pass.
