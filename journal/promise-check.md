# Checking the promises from outside

The simulator and `retune bench` were written with the system, and may share its blind spots. So
`checks/promises`, which is now [a part of checks/outside](#one-checker), was written from the documents alone, with no sight of the code or the harness.

## Method

Its `judged.md` numbers 57 promises, of which the judge covers 32. Five one-core nodes with
256 MiB of disk each, three controllers and three members of etcd take 16 MB/s from up to four uneven sources. There are four
jobs: the standard chain with live and with fixed tables, the search chain, and a feedback loop of written stages.
Each output has a whole and a sliced consumer. An operator switches layouts and changes tables every few seconds throughout.

A job runs in calm, then meets faults from a shuffled deck of 33 kinds. Then its consumers go away until the store is full,
disks are lost, and the consumers return while plans are switched.

- **Each life of a source sends other bytes** for the same positions. With the same bytes, nobody could tell whose block
  was kept, and a source that sends again would hide a loss.
- **The right answer is NumPy's**, from docs/arithmetic.md, with an exact `fma`. It agreed with the cluster at the first try,
  and with `retune reference` on 100,000 samples of the search chain and of the loop. So that page does define the bits.
- **A power cut loses what was not synced:** the cluster's file system is shut down without a flush, and the sources die too.
- **The judge can fail:** `--spoil` spoils a record in nine ways, and each was caught.

## Results

Up to 7dbb853, all on one machine of 32 cores, with a load of 40 to 190 from other work. From 50af831, each alone on a virtual EPYC of 8 cores. Only short trials of the check itself are left out.

| seed | commit | options | faults | tokens compared | broken |
|--:|---|---|--:|--:|---|
| 90311 | 90dab05 | | 49 | 47,154 | repair |
| 417702 | 90dab05 | | 56 | 54,786 | repair; 3 of 36 switches stalled for 2.29, 0.56 and 0.72 s |
| 68841 | 90dab05 | `--no-etcd --jobs feedback search --duration 140 --rate 30` | 38 | 78,985 | repair |
| 730155 | 8c85b5c | `--faults 'drain\|rot_\|storm' --jobs search feedback --duration 130` | 31 | 45,911 | 2 of 16 switches stalled for 1.43 and 1.46 s |
| 251908 | 8c85b5c | `--faults 'source\|power\|in_turn\|stale' --jobs feedback standard --duration 130` | 42 | 34,484 | repair |
| 604219 | 8c85b5c | `--faults none --duration 200`, with folders in memory | 0 | 58,380 | none; the longest stall of 88 switches was 0.25 s |
| 90311 | 82e3da9 | again, with the same deck | 44 | 54,780 | 1 of 29 switches stalled for 1.61 s |
| 417702 | 82e3da9 | likewise | 44 | 54,786 | none |
| 68841 | 82e3da9 | likewise | 29 | 78,585 | none |
| 730155 | 82e3da9 | likewise | 25 | 45,879 | none |
| 251908 | 82e3da9 | likewise | 36 | 34,443 | new sources were refused; 1 of 12 switches stalled for 1.48 s |
| 7812 | ccf09d2 | after the last fixes, on a quieter machine | 59 | 54,859 | none; the longest stall of 30 switches was 0.22 s |
| 820889 | 250a763 | `--faults 'dribble\|hang' --jobs search --no-etcd --duration 35 --rate 8` | 8 | 11,792 | a long source waited for ever; status, with disks frozen |
| 754118 | 250a763 | likewise, with `feedback` and etcd | 6 | 10,609 | a long source waited for ever |
| 77644 | 0ee93be | | 47 | 54,754 | the same, in all four jobs; the longest stall of 37 switches was 0.22 s |
| 251908 | c386fc3 | as above | 41 | 34,088 | the feedback job never ended |
| 202999 | c386fc3 | `--no-etcd --forwarding always --jobs search feedback --duration 120` | 37 | 43,286 | likewise |
| 873373 | c386fc3 | `--jobs feedback --duration 15 --faults none` | 0 | 9,890 | likewise |
| 873373 | 7dbb853 | again, and with two fresh seeds | 0 | 29,884 in all | none |
| 251908 | 7dbb853 | again | 47 | 34,311 | none |
| 202999 | 7dbb853 | again | 35 | 43,427 | none |
| 228889 | 7dbb853 | after the last fixes | 49 | 54,722 | status, with disks frozen; the longest stall of 31 switches was 0.23 s |
| 182356 | 50af831 | | 50 | 54,706 | none; 37 switches, 0.24 s |
| 139487 | 50af831 | `--forwarding always --no-etcd` | 51 | 54,714 | none; 40 switches, 0.23 s |
| 221028 | 50af831 | `--duration 260`, with the Rust binary | 65 | 69,518 | none; 37 switches, 0.23 s |
| 168044 | 50af831 | `--faults hang --rate 8 --jobs search standard --duration 150` | 20 | 25,114 | none: status named the store in all 20, and a disk in all 10 |
| 168044 | 9988523 | likewise | 20 | 25,114 | likewise; 20 switches, 0.32 s |
| 190426 | 9988523 | `--faults kill_controllers --rate 8 --jobs search fixed --duration 80` | 14 | 18,706 | none |
| 654447 | 9988523 | | 52 | 54,715 | none; 37 switches, 0.15 s |
| 751396 | 9988523 | `--forwarding always --no-etcd` | 53 | 54,722 | none; 33 switches, 0.23 s |
| 748039 | 8638f51 | | 50 | 54,731 | none; 36 switches, 0.15 s |
| 848966 | 8638f51 | `--forwarding always --no-etcd` | 52 | 54,746 | none; 47 switches, 0.20 s |
| 94175 | 423ce6d | | 52 | 54,965 | none; 41 switches, 0.21 s |

No run had a wrong or repeated output, or lost an acknowledged sample. Only on c386fc3 did any output fail to come.

**Repair did not end in a full store** (promise 15). Switches `--without` a node had left the disks unevenly filled. After
the loss of a disk, the fullest nodes refused the new copies while others had room. Up to nine blocks stayed on one disk, and
nodes stayed "catching up", for as long as the consumers were away. After 61f4567 and d7fc60a it did not recur with any of the four seeds.

**A new source can begin before blocks that its predecessor left** (promise 13; not mended at 82e3da9). The power was cut while
sources had many frames in flight against a full store. Old frames then lay beyond holes. `Source.position` was the first hole,
though docs/python.md says "the end of what the cluster has". A source with new bytes filled the hole and then raised "already has
other bytes", 14 times over three sources, gaining four frames each time. The old frames stood, and the output was right for them.
They must stand, since nodes may have computed from them. So the page was mended, Python's sources now list such `strays` as Rust's do, and the
error says how to go on. A source that cannot repeat its bytes still has to open again for each gap.

**Seven switches stalled for over 500 ms** (promises 5 and 6), all with folders on a disk that other work shared. In the calm
cases the sources' acknowledgements also paused, for 0.8 to 2.8 s, and in most the output had paused before the switch began.
That points at the machine, and so does the run in memory, but it is not proven. They stand as broken.

**A source that was much longer than the stream waited for ever** (promise 50), with no error, once it reached the window's limit.
The first cure, c386fc3, was worse: the refused source left without a last report, so its mark stayed below the end and
**the stream never ended**, in all three feedback jobs. Since 7dbb853 it reports first. It is still refused only at the limit,
which with a large store came 26 s and gigabytes after the end.

**With all disks frozen, status named neither the control store nor a disk** (promise 51; up to 8e87d3a). It said only that the sources
had had nothing acknowledged, in one of two such faults on 7dbb853, and once it said nothing while etcd was frozen and output flowed. We first
took the second for the judge being too strict. Both had one cause: a hang was inferred from the age of input that was not yet committed. With frozen
disks no input comes, and with fixed tables the floor passes it. Since 8cb6354 the controller times the commit itself, and makes one every second
while a program runs. Nodes report a disk that has ended no write for 2 s, and such a node is given no snapshot to save.
These runs of the unchanged check, with `--faults hang --rate 8`, were made by the author of the cure:

| seed | commit | options | hangs | the store was not named |
|--:|---|---|--:|--:|
| 168044 | 8e87d3a | `--jobs search standard --duration 150` | 22 | 15 |
| 168044 | 8cb6354 | likewise | 22 | 0 |
| 538608 | 8cb6354 | `--jobs search --no-etcd --duration 120` | 17 | 0 |

After the cure a node's disk was named too, in 27 of the 28 hangs of all disks.

**The soak** (`--soak 3600 --rate 8 --seed 29181`, 8c85b5c) died after ten minutes, when other work filled the disk with its
records. Until then it had 35 faults and 76,444 right tokens, and was flat: nodes at 55 MiB, 30 files and 37 MiB of disk.
The full disk tore one line of a source's record, so the judge complains of promise 10 there. That is no hour's soak.
A second, on 82e3da9 with folders in memory, ran the full hour, through 191 faults and 444 switches. It kept every promise that it
tests, and nodes stayed at 56 MiB, 30 files and 37 MiB of disk. The slowest recovery took 16 s.
A third, on 0ee93be with seed 726302, ran the hour through 180 faults and 456 switches, with 439,452 right tokens. The two nodes that it spares stayed
at 81 MiB and 30 files, and the slowest recovery took 12 s. It broke two promises: the long source waited for ever, as that commit predates the cure,
and status did not name the control store in 6 of 13 hangs.
A fourth, on 50af831 with seed 579888, ran the hour through 185 faults and 446 switches, with 439,476 right tokens. The spared nodes stayed at 80 MiB, 30 files
and 37 MiB of disk, and the slowest recovery took 9 s. **It broke promise 15 once.** A fifth, on 9988523 with seed 701462, ran for only 41 minutes: 132 faults,
297 switches, 300,372 right tokens, as flat, and nothing broken. No soak has been run on later commits.

**A node that is stopped when `up` returns dies without a word** (promises 15 and 22; not mended at 423ce6d). In the fourth soak an emptied node joined, and was gone
half a second later, so the check waited 30 s in vain for all to be up. `up` gives its children their own process group, but leaves them in its session. When it exits
that group is orphaned, and the kernel sends SIGHUP to such a group if a member is stopped, as drift does to nodes. Stopping a node in bursts while `up` ran killed it
in 4 of 6 tries. That this is what happened in the soak is inferred. Nothing was lost.

Tried by hand, once: killed `feed` and `read` commands go on exactly, a saved history replays, bad tables are refused, and
nodes refuse a control store that was rolled back. Found on the way, at 8c85b5c:

- A `feed` of another file, though refused, erased the memory of an interrupted one. Repeating that then doubled 360,448 samples.
- After a rollback only the nodes' logs gave the reason, and no remedy. `up` hung, status waited for "a second node", and epochs spun.
- After a burst of input the horizon stayed 47 s ahead, with `--lead 5`.
- With a written stage, nodes logged all of Cranelift's code at the default level.
- `switch --help` leaves out the layout `fetched`.

## On twelve machines

Commit 7dbb853, with `--cluster` and TLS, on virtual AMD EPYC machines whose network runs through tunnels. Three have etcd and controllers,
eight of two cores have nodes, and one has the clients. Two clusters share them all: one runs the search chain, and one the feedback loop.
Sources are uneven, and tables and plans change throughout.

| search and feedback, MB/s | seconds | seeds | faults of machines, and those inside a switch | of clients | switches | updates | tokens compared | calm switches over 500 ms |
|---|--:|---|---|--:|--:|--:|--:|---|
| 60 and 30 | 340 | 684967, 705094 | 17; 14 and 15 | 36 | 429 | 209 | 470,805 | none of 50; the longest was 0.47 s |
| 200 and 60 | 220 | 984383, 839817 | 13; 9 and 10 | 18 | 247 | 131 | 877,796 | **3 of 29: 0.60, 0.63 and 0.68 s** |

The faults were power cuts that drop unsynced writes (of one machine, of all nodes, and of all but the clients, with the sources killed too), kills, pauses,
partitions (one way, in halves, from the clients), a lossy link, a slow disk and a machine destroyed and replaced. In the second run three
disks were also emptied in turn behind a stopped consumer, just before a power cut. Every token was right, and nothing acknowledged was lost.

**The promise on stalls was broken in the second run.** The load was near what the shared cores carry: the search chain was
about 2 s behind by the end of the calm, and up to 39 s behind under faults. All three gaps fell in the calm's last 8 s. Two began near the end of a switch, to
`unfused` and to `fetched`, and the third began 0.3 s before its switch was asked for. Each cluster's switches took cores from the other, so the cause is not isolated.

### Again, with the consumers' cushion

The machines are laid out as before, but are not the same ones. Those with controllers have 2 cores, and that with the clients 8. Each node has
`--cores 2 --memory 3GiB --disk 3GiB`. The first runs' timetable of faults and allowances were not kept, so these are alike and not equal.
The old load kept the nodes' cores only 20 to 45% busy here, so it was raised: 300 and 90 MB/s took about half, and 500 and 150 took 60 to 90% and ran up to 34 s behind.

| commit | MB/s | seconds | seeds | faults of machines | tokens compared | calm switches | longest stall, ms | longest trickle, s |
|---|---|--:|---|--:|--:|--:|--:|--:|
| 50af831 | 200 and 60 | 220 | 984383, 839817 | 13 | 877,634 | 33 | 478 | 0 |
| | | 220 | 222179, 568324 | 13 | 877,634 | 28 | 233 | 0 |
| | | 120 | 849512, 695764 | 0 | 478,708 | 92 | 259 | 1.4 |
| | 300 and 90 | 120 | 189952, 334863 | 0 | 718,062 | 94 | 301 | 3.5 |
| 9988523 | 200 and 60 | 220 | 984383, 839817 | 13 | 877,634 | 31 | 248 | 1.1 |
| | | 220 | 907873, 199998 | 13 | 877,634 | 28 | 260 | 1.3 |
| | 400 and 120 | 120 | 371546, 401914 | 0 | 957,420 | 88 | 266 | 5.5 |
| | | 150 | 642871, 578857 | 4 | 1,196,889 | 20 | 264 | 0 |
| | 500 and 150 | 120 | 579938, 321481 | 0 | 1,196,774 | 64 | **11,308, and 1,154** | 16.5 |
| | | 120 | the same | 0 | 1,196,774 | 63 | 268 | 26.1 |
| 8638f51 | 200 and 60 | 220 | 984383, 839817 | 13 | 877,634 | 28 | 241 | 0 |
| | | 220 | 828484, 519383 | 8 | 877,666 | 32 | 246 | 0 |
| 423ce6d | 500 and 150 | 120 | 579938, 321481 | 0 | 1,196,774 | 71 | 383 | 8.6 |
| | | 120 | the same | 0 | 1,196,774 | 66 | 269 | 27.0 |

The faults were as before, and also a clock that stepped by an hour. Every token was right, and nothing acknowledged was lost.
A *trickle* is a time in the calm during which a consumer got less than a quarter of the due rate in every second.

**Under overload, a stall of 250 ms is the cushion being doled out,** four blocks a second, which here is 1 to 11% of the stream. That keeps the promise's
letter. But runs with trickles of 26 and 27 s passed, so the longest stall no longer says whether output flows.

**The promise on stalls was broken once, by 11.3 s, and is not mended.** It was the feedback job, with `--seed 321481 --rate 150 --duration 120 --faults none`,
beside the search chain with `--seed 579938 --rate 500`. No node was marked down, nothing was warned of, and no source waited half a second for an acknowledgement.

| second | what happened |
|--:|---|
| 54, 57 | epochs 18 and 19 are asked for: `unfused`, then `held-turn` |
| 60 | epoch 20: the best other, without one node. It takes 2.9 s. From here both consumers get a trickle, some 6 s behind |
| 64 | epoch 21, `dealt`, is committed. The sliced consumer is handed 4,321 tokens within a second, where 1,172 are due, and then **nothing for 11.3 s** |
| 65 to 76 | the controller sees no output. Its model says that the nodes can carry about 60 MB/s. Shares flip between 1 and 14% up to four times a second |
| 67 | epoch 22, `corner-turn`, is asked for |
| 69 | the whole consumer is handed 2,253 tokens at once, and then nothing for 2.4 s |
| 74 | epoch 22 is committed. Output comes again 1.5 s later, and at its full rate 4 s later |
| 107 | after epoch 29, `unfused` without one node, the sliced consumer is handed 6,087 tokens and then nothing for 1.2 s. Epoch 30, `fetched`, is asked for 0.9 s into that gap |

So two things are to be found: why the nodes stood still, and why a cushion is let go all at once with nothing behind it. Since 423ce6d shares move at once only for a gain:
the feedback job changed them 24 and 32 times in its 120 s, against 141. That is not known to be the cure, as the stall did not come again on 9988523 either.

## A second reading of changed tests

Every change to an existing test, scenario or check from c349543 to 7dbb853, read by someone who wrote none of them.

| change | as strict? |
|---|---|
| `only_a_backlog_is_smoothed` | Yes. It has the same arrivals and exact times, and its longest gap fell from 270 to 250 ms. The last output comes 420 ms later, by design |
| `the_best_structure_follows_what_is_scarce` | Yes. Three quarters of the new sizes are the old ones, and the reserve has a test of its own |
| `a_layout_only_ever_grows` | Yes. It grows through `create`, which the removed method called |
| The tuner's model plant, and the store's frail disk | Yes. No assertion changed |
| `tuner/slow-node`, `thousand-faults` | Stricter: 2 switches for 4; and 16 switches for 2, in a hold 5 s shorter |
| `tuner/slow-link` | Yes. Without packing it is the old load. It says nothing of packed input |
| `switches/large-state*` | The old files are unchanged. But `large-state-unfused` makes no switch, and is **weaker** than the short-lived `large-state-layouts` that it replaced. No scenario switches large state among the compiler's layouts |
| The simulator accepts `Failure::Ended` | **Looser, as the promise now is.** It needs another source's true end, and a mark left. It does not check that the refusal waited for the limit or the floor |
| `Observer::loss` | Its verdicts are the same, but it **destroys a little less**. Sparing the second true copy is right. It also spares a disk whose only partner is an older incarnation's block, so that single loss is never tried |
| The simulator's `found`, `check_committed`, forwarding and packing | Stricter. Packing is never drawn together with scarce memory |
| Three planted bugs | Yes, only names changed. `cargo xtask plant` on 7dbb853 caught all eight, those three in 58, 43 and 40 seeds |
| The harness's link limit | Stricter for the cut node, since the narrower end now always counts. A packet still meets the limit of only one end |
| Its checker, and its probe's window | Yes. The same spots are checked, fewer at once. The window only lets a probe read higher |
| Its sample generator, and packing by default | The same bytes, timetable and verdicts. Both ease a source or its link, so rates from before and after do not compare |
| `bench/tuner` | Loads now come from a flat-out rate, which is no easier. The search for the best plan is **a little weaker**: 5 s a plan for 7, and three finalists for four. The tuner scored up to 112% of that best |
| This check's judge (a85ea12) | Looser, as guarantees.md is: it excuses the refusal of a long source, and late input on an open slice. Another reader accepted it |

And from 8e87d3a to 423ce6d. No limit, load or seed of an existing test or scenario changed, and none was removed.

| change | as strict? |
|---|---|
| The simulated operator forgets a node in one more case (seed 94108) | **Looser, as the promise now is, and within the design:** a node gone for good and a damaged only copy are two losses. It first excused damage from an earlier run too, and now asks for the present run and a restarted source. It does not ask that the absent node was a candidate |
| `Observer::loss`; stuck disks; packing with scarce memory; unpacked bytes are counted | Stricter. That closes two of the gaps above |
| `switches/overloaded`, and new tests of status, of `why` and in the simulator | New |
| `bench/tuner`, the harness, the other tests | Yes. Names and the order of runs changed, and `--plan-seconds` is 5 as before |
| `switches/large-state-layouts` | Unchanged, and still says that it fails |
| guarantees.md | **Looser than the design.** It excuses a gap that is under way when a switch is asked for, in an overloaded cluster too. This judge does not |
| This check | Stricter: promise 52 is new |

## After dealing late

Placement, flow control, the limits of disks and the switch had all changed, so the check was repeated by someone who wrote none of that. It has three
new jobs: `long` sums 20,011 spectra in parts, `large` has that same integration as one frame of 82 MB, and `trailing` is the feedback loop with a third reader
12 s behind. A full store now also loses a node that stays away until the repair is over. All machines were virtual AMD EPYCs, with networks that run through tunnels.

**In no run was a token wrong, was acknowledged input lost, or did a stream fail to end.** Two defects were found, of which one is mended.

### On ten machines

Three machines have etcd and controllers, six of four cores have nodes, and one has the clients. Four clusters share them, one for each job, with TLS.
Sources are uneven and their input is Gaussian at changing levels. Tables and plans change throughout, and clients are killed, frozen and replaced.

| commit | jobs, MB/s | disks | faults of machines | tokens compared | broken |
|---|---|---|---|--:|---|
| 366176d | search 100, trailing 30, large 100, fixed 70 | 1 GiB | the leader cut off from two nodes, from the clients, one way from all nodes and from etcd; all controllers down; a node cut off, paused and power-cut; an old disk; behind a backlog an empty disk, and then a power cut of all | 777,093 | a slip of 2.16 and one of 0.88 s, each in a run's first switch, while a compiler had the clients' machine |
| 366176d | search 100, trailing 30, long 100, fixed 100 | 384 MiB | the leader paused and killed; partitions in halves and from the clients; a lossy link; a slow disk; on full disks a node lost, and then a power cut of all | 599,359 | repair, in one job of four |
| da2f241 | search 100, trailing 30, long 100, large 100 | 1 GiB | 21 at random, 3 s apart, among them four power cuts of all nodes | 426,629 | none |
| da2f241 | search 100, trailing 30, long 100, fixed 100 | 384 MiB | the leader cut off from two nodes, the clients and etcd, paused and killed; all controllers down; a node cut off, paused and power-cut; an old disk; on full disks a node lost, and then a power cut of all | 659,728 | none |
| f6fc4ad | likewise | 320 MiB | likewise, with the leader cut off once | 449,592 | probably repair: one job of four had 3 single copies left after 10 s |

In the calm of the last three rows, 144 switches kept every limit: at worst a stall of 0.22 s, a slip of 0.25 s and a least rate of 75%.
These next runs had no faults and more load, on 366176d. The operator asks for one every 2 to 3 s, to a layout picked at random, whether or not it suits the load.

| job, MB/s | switches | longest stall, s | worst slip, s | least rate | broke a limit |
|---|--:|--:|--:|--:|--:|
| search 300, alone | 25 | 0.19 | 0.21 | 69% | 0 |
| trailing 40, alone | 22 | 0.19 | 0.13 | 84% | 0 |
| large 300, alone | 19 | **0.55** | 0.45 | 50% | **5** |
| search 250, trailing 40 and large 250, all at once on the same cores | 29, 28, 22 | **0.50, 0.83, 0.83** | **0.66, 0.92, 0.59** | **23%, 3%, 25%** | **3, 4, 7** |

The five of `large` are two gaps of 0.8 s, where 0.27 s is natural, and both came just before or after a switch to `unfused`. In the last row several gaps came in two clusters
at the same moment, which points at the shared machines, but that is not proven. They stand as broken, and were not repeated on a later commit.

### On one machine

Each machine of 8 cores ran two checks at once. Two jobs of `large` were refused for their small disks, and are left out.

| commit | runs | faults | tokens compared | broken |
|---|--:|--:|--:|---|
| 366176d | 12 | 626 | 611,562 | output with no controller, in two runs |
| da2f241 | 4 | 155 | 134,154 | repair, in 2 of 10 full stores |
| da2f241 | 6 | 256 | 249,083 | repair, in 1 of 11 full stores; output with no controller just after a hang |
| f6fc4ad | 6 | 176 | 207,834 | repair, in 1 of 10 full stores |
| 325f440 | 2 short ones | 32 | 40,047 | none |

### A sliced reader stopped as soon as the controller did (promise 18; mended in 4545181)

Where sources are split along an axis, a slice of that axis can be computed beyond where another source ends the stream. So its consumer asked only for what the controller
had marked as acknowledged, and stood still for as long as there was no leader, while whole readers went on. The old judge looked only at a whole reader.

Now, after 400 ms of silence, the consumer asks for the same tokens across all sources, discards the answers, and takes them as proof. That costs the whole
axis in traffic, but only during an outage. In the simulator, 12 s without controllers delayed such a reader by 13.9 s, and now by under 4.
A second test shows that it still stops at the shortest source's end, and fails in 11 of 12 seeds if the proof is taken from the slice alone.

**Just after a pause of input, the horizon gives almost no cover.** In seed 550912, on 366176d and again on da2f241, every reader stopped within 1.5 s of the controllers' death, where the lead is 5 s.
All disks had come back from a hang of 5 s only 0.6 s before. By our reading of `controller/trail.rs`, 3 s without input count as a rest, after which the lead builds up from nothing again.
Output does go on up to the horizon, so this costs only time. The lead now outlasts a pause.

### On full disks, repair can strand a lost node's copies (promises 1 and 15)

The window leaves room, in total, to restore one node's copies. But a block's second copy cannot go to the node that has its first. Repair sends to whichever node is next
in order, not to the emptiest. So all the others can fill up while the room that is left lies on the very node whose blocks are still single:

| nodes, disk | stored on each node that is left, MiB | single copies, all on the emptiest |
|---|---|--:|
| 6, 200 MiB | 183, 183, 183, 183, **156** | 27 |
| 5, 256 MiB | 233, 233, 233, **99** | 34 |
| 5, 256 MiB | 233, 233, 232, **224** | 24 |

They stay single until a consumer reads or a node is added, and status counts them all the while. Nothing was lost. But once a power cut followed, and the restarted sources
then waited for the dead node, as [after any second loss](../docs/operations.md#after-a-second-loss). `python checks/promises --seed 612 --jobs feedback trailing --faults 'controllers|leader|source|power' --duration 100 --rate 8`
showed it, though a seed does not fix the timing.

With N equal disks, repair always fits if the backlog's two copies take no more than N - 2 disks plus what the emptiest node holds. The window allows N - 1 disks. So a cure needs either
even filling and that smaller window (4% less at 6 nodes, 1% at 12), or a full node that hands one of its double blocks to the node with room.

The window has since been cut to N - 2 disks, which needs neither. It costs four points of backlog on twelve nodes.

### Changed tests, read again

From b53ab27 to da2f241.

| change | as strict? |
|---|---|
| The maintenance test (f86ad9d) | Stricter. It undoes an earlier easing, and now asserts that the feed outlasted the maintenance |
| The planted bug in `forget` must break `TwoCopies`, not `OneContent` | Yes, by reading. One named promise must still break, and the next planted bug still needs `OneContent` |
| The simulator spaces rare outputs by `max(period, cost)` | **Looser, for long firings behind a backlog only.** It allows one core's time for every frame, however many nodes share the work. The first 2,000 seeds and the 300 long ones of the tests pass under the old rule too. Of 1,200 further long seeds, 10000000644 and 10000001389 then stall, for 796 and 569 ms. Since [replaced by a stricter rule](switch-stalls.md#in-the-simulator) |
| The tuner's test asserts deals, not changes of shares | **That half now says nothing of the tuner,** since every run deals. Shares are gone, and it still needs a switch that no operator asked for |
| How many tasks a simulated node may run | It was looser: the same total, but the extra task no longer had to overtake another. Restored in eecec33, and 2,000 seeds pass |
| Rogue clients draw from stream 16, not 14 | Yes. Stream 14 also chose failing reads, so the two always came together. It hid nothing: 2,000 seeds pass with either |
| `switches/backlog`, `large-state`, `twenty` | Stricter: limits on slip or least rate were added |
| `switches/overloaded`, `too-slow`, `long/faults` | Yes. `force` came and went, and is now the default; a comment changed |
| `switches/chosen` is `refusable` | Yes. The cluster chooses those plans itself, and may now refuse one as it would for an operator |
| This check's judge | Changed by the one who ran it, and **not yet read by another.** Stricter: every live reader must go on without a controller. It no longer counts the three mistakes at the end of the list below |

The drawn seeds report slip and least rate but do not limit them; the worst of 2,000 were 1 s and 3%, at any load. And
`the_old_plan_bridges_the_step_to_one_that_answers_much_later` failed at 9ddd814 and ccf4ab1, with a stall of 615 ms in seed 6. It passes at da2f241.

## Mistakes of the check itself

- It took `limit` for exact, but a block is admitted if it begins below it. It now allows less than one frame more.
- It expected output with no controller from a source that had yet to open. It now waits until all flows.
- It counted a new consumer's wait for its first block as a stall. That was two more "stalls", of 0.75 and 0.71 s.
- It took a source's bytes for stored although they were refused, and so reported 172 wrong tokens with seed 251908. It had also
  excused those refusals. Now the earlier life's bytes stand, all tokens match, and any error but a takeover or a closed stream counts.
- A soak allowed 8 more open files, but a controller that becomes leader gains 14. It allows 20.
- It looks for processes that have died only after its own `up`, so it blamed repair for a node that died in the middle of a fault.
- The store was first filled at the start, which put the horizon, and so every table update, beyond the end of the stream.
- A wait that began just before the calm ended was counted in full, first fault included. That made "stalls" of 0.85, 2.65 and 3.50 s. It now counts up to that fault.
- It expected output from a consumer that was itself waiting in `commit` for a controller.
- Behind a backlog it blamed the cluster for least rates of 14 and 25% of consumers that paced themselves and never waited.

## What it cannot see

Outputs here are small, so a consumer has many in hand, and that hides short stalls in a backlog. The judge times gaps, and so passes a trickle. An isolated node's new
connections work for 50 ms before they are cut. Without `--cluster` there is one host, no TLS, and no load near capacity.

## After guests were added

2027-01-05, at 79f87ed unless said, on one machine beside the test suite. The checker had written none of the code. Its stricter copy of the `guests` job
also checked stated positions, resumption and hung readers. No run gave a wrong token or lost one, and the worst switch stalled for 0.16 s.

| seed | jobs | faults | result |
|---|---|--:|---|
| 770247; 182133; 941726, at ccf9680 | guests | 40; 51; 12 | kept |
| 442951 | guests | 37 | **broken:** a reader was told that a guest's output does not exist, by a deposed leader that had just woken. Not yet mended |
| 981506 | trailing, feedback | 44 | kept |
| 217362; 177105 | search and long; search and standard | 33; 24 | kept |

It also read the tests that had been changed, and found these weaker than before. They have yet to be made strict again.

- The simulator's consumer excuses exactly the refusal above.
- The calm scenarios of amendments got quicker frames after seed 181 failed. With the old ones seed 565 stalls for 549 ms in a switch, with guests or without.
- The dealer's test near capacity gained a warm-up, without which the slow node gets 89 frames of the 90 that it demands.
- The trailing reader's test shows in another way that its case happened, since the old count fell one short.
- The simulator's observers ignore the replies to removals.

## After the fixes of groups A and B

2027-01-05. Both checks were run by someone who wrote none of those fixes, with optimised debug builds, on one machine of 32 cores under a load of 100 to 190 from other work.
Numbers with a P are those of [PROMISES.md](../checks/outside/PROMISES.md). **No token was wrong, no acknowledged input was lost, no process died by itself, and every stream ended.**

[checks/outside](../checks/outside/README.md) made 111 runs: 89 GB of input, 2,064 faults, 973 switches, 1,582 table updates, 539 guests and 312 dumps.
It compared 11 million output tokens and 155,000 heaps. A row has one run for each seed, through its scenes in that order, and round again if need be. Runs that are not named kept every promise.

| commit | seeds | scenes | broken |
|---|---|---|---|
| 274e729 | 731100 to 731114 | `bad_disk second_loss full_store deposed etcd_disk fill hasty guests rolling late laggard deaf_leader leaderless lasting slow_link` | 731102: P17 (C6). 731114: P37, P39 (C8) |
| 274e729 | 842200 to 842205 | `storm` | 842202: P11, P55, by a mistake of the judge |
| 274e729 | 553300 to 553306 | `crowd array signals clocks dead_start both_copies tuner` | none |
| 274e729 | 664400 to 664415 | `storm full_store tight hasty` | 664400: P75, 371 MiB of 256 (C24). 664401, 664405: P17 (C6) |
| 274e729 | 775500 to 775507 | `archive members` | 775502: P75, 296 MiB of 256 (C24) |
| 90ee497 | 886600 to 886607 | `array` | none |
| 90ee497 | 997700 to 997705 | `storm`, with `fill_after=2 chains=true disk=128 tempo=3` | 997703: P75, 318 MiB of 256 (C24) |
| 90ee497 | 118800 to 118803 | `calm overload`, on four cores | 118803: P4, a stall of 0.66 s |
| 90ee497 | 118803, 118804 | `overload`, with `state=false`, on eight cores | none; the longest stall was 0.40 s |
| 90ee497 | 229900 to 229903 | `hoard` | 229900, 229902: P75, 320 and 301 MiB of 256 (C24) |
| 90ee497 | 330010, 330011 | `clocks both_copies`, with `accept=true` | none |
| 90ee497 | 990640 to 990653 | `storm archive storm array tight members hoard` | none |
| 90ee497 | 990690 to 990708 | `deaf_leader leaderless lasting signals dead_start both_copies clocks slow_link bad_disk second_loss full_store deposed etcd_disk fill hasty guests rolling late laggard` | 990697: P37, P39 (C8) |

And `checks/promises`:

| commit | seed | options | tokens compared | broken |
|---|--:|---|--:|---|
| 274e729 | 160943 | | 65,170 | none; the longest stall was 0.14 s. A first start failed before any job, since the copy of the check lacked `programs/` |
| 274e729 | 472806 | `--no-etcd` | 65,168 | none; 0.14 s |
| 90ee497 | 990640 | `--duration 100 --jobs search feedback guests` | 37,198 | none |

- **P17.** In the two records that were read, no copy was single. But a node was lost just after others had paused, so those stayed `catching_up` for as long as nobody read,
  and the manual allows no work on a node until then. That is the rule behind C6. The second disk is then not lost, so these runs do not try that.
- **P75.** All five runs had the feedback loop and faults, which is how C24 shows. Where the memory went was not traced.
- **P4.** The stall came after a forced switch to `fetched` under overload, and the sleeper lost no time. It is like E7 and E11, but had no state. It was not traced, and it stands, although the same seed passed on more cores.
- **The judge's mistake.** It blamed a plain `remove` that ended a guest before the acknowledged position. But that guest was to start later still, so it had no token to lose.
  The judge now allows just that case. With it the record passes, and `--spoil` still catches all 12 spoiled records.

**What changed in the check.** Members of etcd start through `retune etcd`, and `etcd_disk` gives no `rejoin`: the member is simply started. Ten scenes are new: `array`, `archive`, `hoard`, `members`,
`signals`, `clocks`, `dead_start`, `both_copies`, `tuner` and `crowd`. Two were tried on a789985 with `etcd=false`, to show that they can fail. `array` (seed 440020) found 239 heaps with
zeros that a sound gateway had heard, and `archive` (440021) found short dumps.

**Not exercised by checks/outside:** P14, P16, P19, P22, P23, P32, P33, P35, P61, P62, P67, P78, P83, P85 to P87 and P89 to P98. `checks/promises` kept its own forms of P16 and P32.
P13 was judged only for thrashing, P36 only for a paused plan, P51 without an expulsion, and P99 only for subscriptions. Nothing staged a hostile caller (A20), gateways of two inputs (A21),
two faults in one pair of gateways (B24, B26), a digitiser's wrong clock (B25), gateways with no controller for long (C27), or a guest that replaces a stage (B27).

## After the fixes of groups C to F

2027-01-05. Again by someone who wrote none of the fixes, with optimised debug builds, on seven cores of a machine under a load of 90 to 430 from other work, and of about 50 at the end.
**No token was wrong, no acknowledged input was lost, no process died by itself, and no node exceeded its memory or disk** (at worst 97 and 96%). Three new bugs are open: C34, C38 and F11.

`checks/outside` made 107 runs, through every scene: 86 GB of input, 1,331 faults, 459 switches, 1,053 table updates, 247 guests and 116 dumps. It compared 10 million output tokens and 100,000 heaps.
One switch and six guests were refused. No switch was refused in `calm` or `overload`, of 45. A seed's scene is the one at the seed's remainder in the row's list. Runs that are not named kept every promise.

| commit | seeds | scenes | broken |
|---|---|---|---|
| 17c8d1a | 5100000 to 5100003 | `tight storm` | none |
| 17c8d1a | 5200000 to 5200007 | `doubt full_store both_copies pooling fill hasty slow_link rolling` | none |
| 17c8d1a | 5300000 to 5300002 | `doubt`, with `how=killed` | all three: P12, P37 (C34) |
| a83132b | 6100000 to 6100015 | `tight storm hoard storm tight archive storm guests` | none |
| a83132b | 6200000 to 6200023 | `full_store both_copies array fill hasty slow_link rolling guests tuner pooling second_loss dead_start` | 6200009: P37, P39 (C38). 6200011: P4, P64 |
| a83132b | 6300000 to 6300014 | `lasting bad_disk deposed deaf_leader etcd_disk members leaderless laggard late signals clocks crowd doubt lasting doubt` | 6300002: P57. 6300006: P41 (F11). 6300012: P12, P37 (C34) |
| a83132b | 6400000 to 6400002 | `slow_link`, with `victim=plain` | 6400002: P37, P39 (C38) |
| a83132b | 6500000 | `leaderless` | none |
| a83132b | 9612024 to 9612047 | `storm tight storm archive hoard tight array pooling members tuner full_store second_loss rolling both_copies lasting bad_disk deposed slow_link doubt fill signals laggard leaderless hasty` | 9612036: P48, P50. 9612042: P12, P37 (C34). 9612046: P41, like F11 |
| a83132b | 1581213 to 1581215 | `calm overload guests` | none; the longest stall was 0.27 s |
| a83132b | 6700000 to 6700003 | `calm overload`, one at a time | none; 0.11 s |
| a83132b | 6300002; 9612036 | `deposed`; `rolling`, again under less load, to look for the cause | none |

`checks/promises` ran once, on a83132b with seed 771204, through seven jobs and 45 faults. It broke its promise 6 once, and kept the rest.

**Four breaches were not traced, and have no test.** They stand as broken, as [G12](bugs/G12-orders-on-starved-cores.md) and [G13](bugs/G13-switches-on-starved-cores.md).

- **P57 and P48.** An `add` had not returned after 30 s, and a `drain` after 25 s, at loads of 250 to 430. In both, plans stayed proposed for 10 to 20 s. Nodes build kernels on a thread
  of niceness 12, which such a load would starve, but that is inferred. Output flowed, and the drain's plan was committed after 26 s.
- **P4.** `guests` had four gaps of 0.52 to 0.64 s in switches, at a load of over 300 and with seven runs on its cores. The sleeper hardly overslept. Workers are niced, and it is not.
- **Promise 6 of `checks/promises`.** In the job `trailing`, one switch to `fetched` behind a backlog had a least rate of 11%, with a stall of 0.03 s. Other runs shared its cores.

**What changed in the check.** The scenes `doubt` and `pooling` are new. Gateways have a fixed `--link`, so that cuts reach it. Refused switches and guests are counted. No limit was changed.
The promises that it does not exercise are the same as before. Nothing staged the smallest disks (C4), a hostile caller (group D), or a paused standby with no controller (C27).

**After the last fixes** the unchanged check ran twice more, on fresh seeds: 54 runs, 45 GB of input, 755 faults, 290 switches and 5.2 million tokens compared. No token was wrong, nothing was lost,
and no node exceeded its memory or disk. In `calm`, `overload` and `guests` the longest stall was 0.21 s.

| commit | seeds | scenes | broken |
|---|---|---|---|
| afb3c72 | 8828424 to 8828447 | those of 9612024 to 9612047 above | 8828441: P37, P39 (C38). 8828442: P12, P37 (C34) |
| afb3c72 | 2605203 to 2605205 | `calm overload guests` | none |
| 8c5ce66 | 21306768 to 21306791 | those of 9612024 to 9612047 above | none, though C34 and C38 are still open |
| 8c5ce66 | 1227846 to 1227848 | `calm overload guests` | none |

## After the last fixes

2027-01-05. By someone who wrote none of the fixes, with optimised debug builds, on 8 to 19 cores of a machine under a load of 110 to 370, much of it the check's own.
**No token was wrong, no acknowledged input was lost, and no process died by itself. Nodes did exceed their memory.** Two new bugs were found, and have since been fixed: [C43](bugs/C43-starved-loop-beyond-memory.md) and [G15](bugs/G15-orders-beside-a-starved-stream.md).

`checks/outside` made 117 runs, and went through every scene on bdfc15a. A seed's scene is the one at the seed's remainder in the row's list. Runs that are not named kept every promise.

| commit | seeds | scenes | broken |
|---|---|---|---|
| 9b04589 | 3369088 to 3369091 | `rights least shrunk burst` | 3369089: P56, by a mistake of the judge |
| 9b04589 | 3636788 to 3636791 | `tight storm` | none |
| 9b04589 | 5704916 to 5704929 | `least shrunk least rights shrunk burst least` | none |
| bdfc15a | 7196211 to 7196243 | `archive hoard members second_loss full_store both_copies crowd tuner array pooling signals clocks dead_start doubt lasting bad_disk deposed etcd_disk deaf_leader leaderless fill hasty rolling slow_link late laggard rights least shrunk doubt slow_link leaderless least` | 7196233: P75, 258 MiB of 256 (C43) |
| bdfc15a | 13257920 to 13257959 | `tight storm` | 13257929, 13257935: P75, 381 and 390 MiB of 256 (C43) |
| bdfc15a | 2951780 to 2951783 | `calm overload guests burst`, on crowded cores | P4 in the first three: 0.68, 1.14 and 0.62 s. P64 in the first (G13) |
| bdfc15a | 2951780 to 2951782 | again, each on five to eight cores with no other run, to look for the cause | none; the longest stall was 0.16 s |
| 9b04589 | 13257929; 7196233 | `storm`; `rolling`, twice each, to see whether C43 is new | one `storm`: P75, 318 MiB (C43) |
| bdfc15a | the same | likewise, all eight runs on eight cores | both `rolling`: P48, P50 (G15) |
| bdfc15a | 7196233 | `rolling`, on one core and on two | on one: P48, P50 (G15) |
| bdfc15a | 13257929; 13257935 | `storm`, on one core; on two | the second: P75, 337 MiB (C43), and P57 (G15) |
| bdfc15a | 982594, 982595; 376071 | `hasty leaderless`; `calm` | none. `calm` had two of its three switches refused, and the reasons were not kept |

Of the 20 fresh runs of `tight` on bdfc15a none went beyond its memory, and the worst took 88%. Of the 20 of `storm`, two did. Those 40 had 1,209 faults and 489 switches, and compared 8.8 million tokens.

`checks/promises` ran in full once, on bdfc15a with seed 398021, through seven jobs, and compared 65,066 tokens. It broke its promise 6 twice: behind a backlog the least rate in a switch was 10% in `standard` and 47% in `search`.
That is what is open of [G13](bugs/G13-switches-on-starved-cores.md). It kept the rest. Two short runs with no faults, seeds 205037 and 701676, kept all.

**What changed in the check.** The scenes `rights`, `least`, `shrunk` and `burst` are new, and a node is judged by the allowance of its present process. No limit was changed. Neither judge had an excuse for a numbered bug, so none was taken out.
The judge's mistake was to take a refused `submit` for the start of the run. It now takes the first that succeeds, and the record passes.

**Not done.** `rights` has honest clients only, so nothing staged A22 or D14. Nothing staged a digitiser's wrong clock (B25), a long carry (C15) or a slow guest (E15). `--spoil` was not run again, and nor were the commits after bdfc15a checked.

**On bf556e06, after the very last fix,** both checks ran once more, unchanged and on fresh seeds, by someone who wrote none of the code. They ran side by side on 32 cores, with 13 fault runs at a time on 18 of them; the load was 110 just after.
`checks/outside` made 37 runs, with 30 GB of input, 442 faults, 157 switches and 3.1 million tokens compared. No token was wrong and no acknowledged input was lost. **Three runs broke a promise.** None was run again.

| commit | seeds | scenes | broken |
|---|---|---|---|
| bf556e06 | 29719338 to 29719370 | `storm tight archive hoard members crowd tuner storm tight second_loss full_store both_copies array pooling doubt slow_link late rights least shrunk signals clocks deposed etcd_disk deaf_leader rolling lasting bad_disk dead_start laggard fill leaderless hasty` | 29719342 (`members`): P75, 275 MiB of 256. 29719365 (`bad_disk`, hung): P75, 262 MiB of 256. 29719352 (`doubt`, killed): P12, P37 (C34) |
| bf556e06 | 859336 to 859339 | `calm overload guests burst` | none; the longest stall was 0.42 s |

Both breaches of P75 had the loop, 32 lanes and crowded cores, so they are counted as [C43](bugs/C43-starved-loop-beyond-memory.md). That is by likeness only: neither was traced, and C43 had not shown in these two scenes before.
Four switches were refused in the first row, and three guests in the second.

`checks/promises` kept every promise that it tested, with seed 330892 (`standard feedback guests`) and seed 125899 (`search fixed long trailing`).

## Twenty runs each of tight and storm

2027-01-05. With optimised debug builds, five runs at a time on six cores of a machine under a load of 220 to 400. The check was not changed.

| build | seeds | scenes | broken |
|---|---|---|---|
| with the fixes of C43 and most of [C48](bugs/C48-memory-of-compiling.md) | 51007566 to 51007605 | `tight storm` | 51007568: P75, 129 MiB of 128 (C47) |
| with all of C48, and the fix of C47 | 30018299 to 30018318; 27550765 and those after it; 51007568 twice | `tight` | no verdict, since none began: the copy of the build first lacked a file, and then had an old Python package |
| the same | 17278688 to 17278707 | `tight` | none; the worst node took 84% |
| the same | 51007568 | `tight`, again | none; 89% |

The first 40 had 1,228 faults and 607 switches, and compared 8.2 million tokens. No other promise was broken. The worst of the other 19 runs of `tight` took 82% of its memory, and the worst of `storm` 76%. `storm` was not run again.

## After juries, spilled state and snapshots that are announced ahead

2027-01-05. By someone who wrote none of these fixes, with optimised debug builds, up to nine runs at a time on six cores of a machine under a load of 90 to 440. So gaps mean little here.
**No token was wrong, no acknowledged input was lost, no node or controller died by itself, and no node exceeded its memory** (at worst 95%) **or its disk.** One new bug was found: [C49](bugs/C49-renewal-refused-after-a-write-off.md).

`checks/outside` made 81 runs, with 93 GB of input, 1,375 faults and 532 switches. It compared 8.7 million tokens and 67,000 heaps. A seed's scene is the one at the seed's remainder in the row's list.

| commit | seeds | scenes | broken |
|---|---|---|---|
| b2c5ebfa | 661365 to 661367 | `spill`, in a first form | none, but only one of them spilled |
| b2c5ebfa | 3783036 to 3783047 | `spill` | none |
| b2c5ebfa | 3045008 to 3045015 | `spill`, with `memory=72 disk=128 tempo=3` | none |
| b2c5ebfa | 3916812 to 3916815 | `jury hosts blackout skewed` | none |
| b2c5ebfa | 6161232 to 6161245 | `jury hosts blackout guests jury blackout skewed` | both `guests`, 6161235 and 6161242: P4 and P64, with stalls of up to 1.6 s |
| b2c5ebfa | 10251108 to 10251119 | `tight hoard full_store least shrunk second_loss rights both_copies array pooling storm archive`, with `credentials=true` | 10251115: P42 (C49) |
| b2c5ebfa | 1166205 to 1166207 | `both_copies`, with `credentials=true accept=false` | none |
| b2c5ebfa | 15215238 to 15215255 | `members storm tuner signals clocks deposed etcd_disk deaf_leader rolling lasting bad_disk dead_start laggard fill leaderless hasty doubt late` | none, but 15215240 (`tuner`) gave no verdict |
| 77b76004 | 6987022 to 6987028 | `spill jury hosts blackout crowd tuner tight` | none |

`checks/promises` ran twice on b2c5ebfa at `--rate 8`, and kept every promise that it tested: seed 750707 (`feedback guests standard`, with `--faults 'power|stale|everything|storm'`), and seed 786475 (`long trailing search fixed`).

- **The stalls** are like [G13](bugs/G13-switches-on-starved-cores.md). They were not traced, nor tried again on quiet cores, and they stand.
- **No verdict.** For 25 s no `status` answered within 3 s, while output went on. The check itself took up to 7.6 s to notice those 3 s, which points at the machine.
- **That `spill` spills** was seen through two lines of logging, which were added to the command of b2c5ebfa. In each of the second row's runs nodes wrote copies, and read 11 to 2,854 back.

**What changed in the check.** The scenes `jury`, `hosts`, `spill`, `blackout` and `skewed` are new. With credentials, gateways now have only the right to feed. No limit was changed, and nor was the judge.

**Not done.** `calm`, `overload`, `burst`, `slow_link` and `--spoil` were not run. In `skewed` the wrong digitiser has three sound ones beside it, so nothing staged the lone one of B25.

## After the fix of C49

2027-01-05. On 55879101, on fresh seeds, with neither check changed, by someone who wrote none of the fixes. The build was an optimised debug one. All ran side by side on 32 cores, with 13 fault runs at a time on 18 of them.
Tests of CI and the attacks on [C49](bugs/C49-renewal-refused-after-a-write-off.md) ran beside them, and the load fell from 134 to 44. **No promise was broken, and every run gave a verdict.** None was run again.

| seeds | scenes | broken |
|---|---|---|
| 5030044 to 5030084 | `spill jury spill jury hosts blackout blackout skewed storm tight archive hoard members crowd tuner storm tight second_loss full_store both_copies array pooling doubt slow_link late rights least shrunk signals clocks deposed etcd_disk deaf_leader rolling lasting bad_disk dead_start laggard fill leaderless hasty` | none; the worst node took 77% of its memory, and 98% of its disk |
| 545972 to 545975 | `calm overload guests burst` | none; the longest stall was 0.18 s |
| 10251115 | `both_copies`, with `credentials=true accept=true`, which had shown C49 | none |

The first two rows had 34 GB of input, 655 faults and 272 switches, and compared 4.0 million tokens and 41,000 heaps. One switch and two guests were refused, all in the first row.
`checks/promises` kept every promise that it tested, with seed 600119 (`standard feedback guests`) and seed 238195 (`search fixed long trailing`).

**Not done.** Most scenes ran once, so this says little of the open bugs that show only now and then. `--spoil` was not run.
Those two rows did not exercise P14, P16, P19, P22, P23, P32, P33, P35, P61, P62, P67, P78, P83, P85 to P87, or P89 to P98.

## With files, HTTP and further mixes of faults

2027-01-06. On 96a15e68, on fresh seeds, with neither check changed, by someone who wrote none of the code. The runs had seven cores of a machine under a load of up to 710, and all but the first row below shared them with each other.
**No token was wrong, no acknowledged input was lost, and no process died by itself. One new bug was found: a `drain` that does not return, [C51](bugs/C51-drain-among-switches.md).** Six open bugs showed again: B24, B25, C27, C34, C38 and D24.

`checks/outside` made 64 runs, through every scene: 51 GB of input, 1,113 faults, 439 switches, 1,002 table updates, 227 guests and 151 dumps. It compared 5.9 million tokens and 69,000 heaps.
The worst node took 84% of its memory, and 99% of its disk. One switch and six guests were refused. A seed's scene is the one at the seed's remainder in the row's list.

| seeds | scenes | broken |
|---|---|---|
| 2406800 to 2406803 | `calm overload guests burst`, one at a time | none; the longest stall was 0.18 s. `--spoil` caught all 12 spoiled forms of the first |
| 5560100 to 5560134 | `storm tight archive hoard members crowd tuner jury spill second_loss full_store both_copies array pooling doubt slow_link late rights least shrunk signals clocks deposed etcd_disk deaf_leader rolling lasting bad_disk dead_start laggard fill leaderless hasty hosts blackout` | none |
| 412800 | `skewed` | none |
| 2864400, 2864401 | `doubt`, with `how=killed` | both: P12, P37 (C34) |
| 7396200 to 7396205 | `storm hoard archive`, with `credentials=true hosts=2 nodes=6 fill_after=2 disk=128 lanes=32` | none |
| 4283100 to 4283103 | `array pooling slow_link slow_link`, with `credentials=true victim=plain` | 4283103: P37, P39. No frame came in 59 s. It is counted as C38 by likeness, and was not traced |
| 3456600 to 3456611 | `storm tight spill jury members blackout` | none |

`checks/promises` ran in full once, with seed 891000, and compared 65,067 tokens. It kept every promise that it tested, with its forms of P16 and P32.

### Mixes that the scenes lack

These were staged on a copy of `checks/outside`, with its judge, and are not in the repository. The first two groups of seeds, 8841200 on and 6620400 on, had 290 faults, and compared 1.6 million tokens and 56,000 heaps. A first start failed on a wrong import, before any run.

| seeds | what happens | broken |
|---|---|---|
| 8841200, 8841204 | Behind a backlog, nodes return with disks from an earlier run of the same program, while a source or the leader is dead | none |
| 8841201, 8841205 | A drain meets a fault, among switches and guests. Then that node and another lose their disks, and a new one joins | **both: P48, P57** |
| 8841202, 8841206 | Power cuts inside switches and `add`s, after which clocks are wrong and a disk may be empty | none |
| 8841203, 8841207 | Two or more disks misread or fail at once behind a backlog, perhaps as their nodes restart | none |
| 6620400, 6620402, 6620405, 6620407 | Gateways outlive a power cut or a lost disk, while one of a pair fails too | none |
| 6620401, 6620403, 6620406, 6620408 | The power is cut just after a member of etcd has returned with an old or empty disk | none |
| 6620404, 6620409 | An unforced switch to a plan that cannot carry the load | none: it was refused (P33) |
| 993101 to 993104 | A drain with no fault: beside a trailing reader with switches and guests; with switches; with neither; and with both but no such reader | **993102: P48, P57.** The others took 34, 4 and 7 s |

**The drain.** It waits until only one plan is in force, even if no plan names the node. In a program with state, a reader that trails keeps each old plan for a while, so with frequent switches that never happens.
With a reader 6 s behind and a switch 2 s after the last, three drains of three had no answer in 60 s. The one that was timed further returned 4 s after the switches ceased.
Without the switches (two runs), without the trailing (one) or with 10 s between switches (two), it took under 4 s. Without state it took at most 11 s, in seven runs. The results of five more runs were lost to a mistake in a filter.

### The promises that both checks leave out

A third checker, also not in the repository, ran the standard chain with state and a long firing through commands and HTTP, each client with only its own right. One `feed` took a `.npy` file, and one DADA files that were cut at random bytes and shuffled.
Readers wrote `.npy`, `.fil`, `.dada` and SPEAD, and `tables --follow` kept a history, with the files on the disk whose power was cut. Guests failed or hung, updates were interrupted, and callers tried what their rights forbid.
Meanwhile clocks stepped, whole hosts lost their disks, disks misread, and links failed. The voltages were compared with the reference under each version of the table in turn, and the rest with a replay of the history.

Its 18 runs had 587 faults, 70 of them power cuts, 1,954 kills of clients, 397 updates and 113 guests. They compared 4.3 million tokens and 62,000 heaps.

| seeds | broken |
|---|---|
| 731001; 731002, with no faults | P86, by a mistake of the judge: it sought the fraction of a second outside `UTC_START`, where it stood and was right |
| 731003 to 731010; 731013 to 731018 | none. A race in the checker ended the faults of 731005 after nine |
| 731011 | One bit was flipped on purpose in each of four files, and all four were caught |
| 731012, with no faults | none. The longest gap beside updates and guests was 0.14 s |

So it exercised P16, P19, P22, P23, P35, P61, P62, P67, P78, P83 to P87, P90, P91, P95, P96 and P98. P19, P22 and P23 were judged only by the output that followed.

Single trials with no faults covered P89 and P91 to P95, with the README's commands for a cluster and for files, and the Python of the tutorial, `python.md` and `written-stages.md`. 50 of 53 passed. The other three were mistakes of the trial:

- **P78.** `retune run` took 70 MiB for 64 MiB of input, and 136 for 512. But the first was about one frame, and it took 136 for 2 and 8 GiB too.
- **P35.** A program that was to be refused for memory was refused for its disks first. With larger disks the reason was memory.
- **P91.** Nodes used a tenth of a core for 6 s after a hanging run was stopped. They do the same after a run that does not hang.

### The open bugs

| bug | tried by | result |
|---|---|---|
| B24 | its marked test | **broken:** P11, P79. 96 stretches were zeros |
| B25 | its marked test | **broken:** P79 |
| C27 | its marked test | **broken:** P41 |
| C34 | its marked test, and `doubt` above | **broken:** P12, P37 |
| C38 | its marked test, and `slow_link` above | The test passed. One run of the scene broke P37 and P39 |
| D24 | `checks/rights all --seconds 12 --warm 30` | **broken:** P75, P97. In 26 of 27 mixes a node went beyond its 128 MiB, at worst to 154. No token was wrong, the longest gap was 2.3 s, and the controller reached 523 MiB |
| E11, G8 | their marked tests | Both passed, once |

**Not done.** P14 needs hundreds of machines. Nothing staged C26, C29, C46, D13, D23, E13, G1 or G13 on purpose, nor C25 beyond the scene `spill`. P33 was tried only for load, P90 with no hostile stage, and P94 without another version of the protocol.

## After the last fixes

2027-01-06. On abf35205, on fresh seeds, with neither check changed, by someone who wrote none of the fixes. The runs had 14 cores of a machine under a load of 35 to 150, and other work ran on those cores too.
**No token was wrong, no acknowledged input was lost, no process died by itself, and no node exceeded its memory** (at worst 81%) **or its disk. Three runs of `checks/outside` broke a promise of progress or of status.**

It made 92 runs, through every scene: 85 GB of input, 1,422 faults, 627 switches, 1,300 table updates, 241 guests and 96 dumps. It compared 9.7 million tokens and 82,000 heaps.
Four switches and two guests were refused. A seed's scene is the one at the seed's remainder in the row's list.

| seeds | scenes | broken |
|---|---|---|
| 179808 to 179811 | `calm overload guests burst`, one at a time on six cores | none; the longest stall was 0.10 s |
| 8059392 to 8059427 | `storm tight laggard lasting bad_disk second_loss full_store deposed etcd_disk deaf_leader leaderless fill hasty rolling slow_link late archive hoard members rights least shrunk jury spill hosts blackout signals clocks dead_start both_copies doubt tuner crowd array pooling skewed` | none |
| 4095000 to 4095035 | the same | **4095014 (`slow_link`): P37, P39. 4095022 (`jury`): P17, P58. 4095024 (`hosts`): P17** |
| 3869242 to 3869249; 5865844 to 5865851 | `tight storm` | none |

`checks/promises` ran in full once, with seed 803377. It had 48 faults, compared 65,074 tokens, and kept every promise that it tested.
The third checker of the last section ran with seeds 575120 to 575125. It had 192 faults, 18 of them power cuts, compared 1.5 million tokens and 21,000 heaps, and found nothing broken.

**The slow link.** A reader behind 4 kB/s got no frame in 59 s, and caught up once the link was mended. That is counted as [C38](bugs/C38-one-slow-link-to-many-nodes.md) by likeness, and was not traced. It is not new:
with that seed on crowded cores it came in two runs of four, both on abf35205 and on 96a15e68. With only four runs on six cores it also came in two of four, on abf35205.

**Status.** Both runs had credentials. For about a minute no `status` answered within 3 s, so the check never saw it all clear. In each run a `set` and a `switch` failed after 20 s, and the `set` said that no controller answered. All output came.
That minute was the one in which the eight repeats of `slow_link` were added, which made 16 runs on eight cores. The check itself took up to 10 s to notice its 3 s, and `status` answered again when those ended.
That points at the machine, and is like [D23](bugs/D23-floods-at-a-starved-controller.md) without a flood. They stand as broken.
To see whether a fix had caused it, each seed ran twice more on abf35205 and twice on 96a15e68, eight runs on 14 cores, and none broke a promise. With a controller on one core beside 40 busy loops, `status` took at most 0.75 s on the one and 0.62 s on the other, in one run each.

**The mixes of the last section** ran once each, with seeds 604288 to 604295, five at a time on crowded cores. The one with gateways first gave no verdict, by a mistake in setting it up, and then kept every promise.
The others did too, but for the drain among switches and guests (604291), which broke P4 and P64 with a stall of 0.75 s. The sources' acknowledgements paused with it. It is like [G13](bugs/G13-switches-on-starved-cores.md), and was not traced. That mix was run again:

| commit | seeds | cores | broken |
|---|---|---|---|
| abf35205 | 604291 to 604293 | six, one run at a time | none; the longest stall was 0.17 s, and the drains took 5 to 6.4 s |
| abf35205 | 604291 to 604294 | crowded | 604293: P4, P64, with 0.54 s |
| 96a15e68 | 604291 to 604294 | crowded | all four: P48, P57 ([C51](bugs/C51-drain-among-switches.md), since fixed). 604293: P4, P64 too, with up to 2.2 s |

**Not done.** `--spoil`, `checks/rights`, the single trials, `doubt` with `how=killed`, and the marked tests of open bugs were not run. Nothing exercised P14, P89, P92 to P94 or P97.

## After the new gateway and the rule for hosts

2027-01-08, by an independent tester. These were debug builds, on five to nine cores of a machine under a load of 40 to 140, with up to nine runs at a time. So the times below are no benchmark.
**No output was wrong, no acknowledged input was lost, and every sample that reached a gateway was stored or salvaged. Two runs had flagged zeros where a standby had the samples, and one seed found a hang.**

The check gained four scenes. In `rack` and `rack_feed`, spead2 feeds `live.toml` (8 antennas, 64 channels, 50,000 or 200,000 samples a second) through two pairs of gateways, and one of three hosts dies for good with both active gateways.
`salvage` has late heaps and full buffers, and `machine` kills a host with a plain source. Two records of `salvage` were each spoiled in ten ways, such as one wrong bit or one lost stretch, and the judge caught all of them.

A seed's scene is the one at the seed's remainder in the row's list. *The 33* stands for
`storm tight laggard lasting bad_disk second_loss full_store deposed etcd_disk deaf_leader leaderless fill hasty rolling slow_link late archive hoard members rights least shrunk jury spill hosts blackout signals clocks dead_start both_copies doubt tuner crowd`.

| commit | seeds | scenes | broken |
|---|---|---|---|
| 89111092, before the rule for hosts | 393353 to 393355 | `rack rack_feed machine` | **all three, as expected:** the source or the standbys waited for the dead host ([C61](bugs/C61-lost-host-stops-sources.md)). The two racks ran out of time before their data was judged |
| | 406867 to 406869; 751953 | `array pooling skewed`; `salvage` | none |
| 2b6f07bf, just before its last rebase | 322865 to 322872 | `rack rack_feed machine hosts` | none |
| | 269453 to 269484 | the 33 without `hosts` | none |
| 1f09990e | 931233 to 931265 | the 33 | none |
| | 677210 to 677213 | `calm overload guests burst`, one at a time on six cores | none; the longest stall was 0.21 s |
| | 828152 to 828165; 266186 | `rack rack_feed salvage array pooling skewed machine`, three at a time on three cores; `salvage` | **828152 (`array`) and 828161 (`skewed`): P11, P79, P81** |
| e19f8659 | 965989 to 965994 | `rack rack_feed salvage array pooling skewed` | none |
| | 629803 to 629805 | `machine hosts jury` | none |
| | 889564 | `doubt`, with `how=killed` | **P12, P37** |

### A rack dies

In all ten runs the stream had every sample as real, both outputs equalled the reference, and nobody had to act. The takeover lasts from the kill until both standbys have said that they are active, and was polled every 0.1 s.
The gap is the longest between two deliveries of beams at any time after the kill.

| seed | credentials | the leader and a member of etcd die too | takeover, s | gap, s |
|---|---|---|---|---|
| 322872, 828163, 965994 | member | no | 0.47, 1.30, 0.84 | 0.73, 1.68, 0.91 |
| 322865, 828157, 828164, 965989 | feed | no | 1.04, 1.04, 0.94, 1.55 | 1.19, 0.83, 3.12, 3.13 |
| 322868, 828156 | member | yes | 2.97, 4.73 | 3.11, 4.78 |
| 322869 | feed | yes | 3.06 | 3.29 |

The two gaps of 3.1 s under a live leader were not traced.

`tests/gateway/test_lost_rack.py` is the short form, and takes 17 s on two cores. Its first version lost a gateway's last line in a buffer of its own, which failed two of four traced runs.
The other two failed before any fault, because no controller answered. Those four clusters shared one scheduling group under a load of 140.
Under that load the controller also waived the rule of two hosts for 1 to 5 s, although another host was alive.

### Zeros although a standby had the samples

Six heaps in 828152 and one in 828161 were flagged zeros for some antennas, and all were in the salvage files. Each time the active gateway was deaf to those antennas, and `--wait` was 0.2 s.
`status` took 0.4 to 3.6 s at those moments, so the standby probably answered too late. That outcome is documented, since nobody waits for a standby any more. The check was not eased, and the runs stand as broken.
Each seed ran once more, with two runs on the three cores, and kept every promise.

A direct trial gave three of eight antennas to the standby alone, and put the cluster and both gateways on one core beside busy loops, for about 9 s each. It counted that share of those antennas' samples that became zeros:

| arrangement | busy loops | 1f09990e | bccd3e95 |
|---|---|---|---|
| The sender and both gateways share one scheduling group, on that core | 0, 4, 16, 40 | 0, 13, 2, 1%; and 0, 23, 4, 4% | none |
| The same group, with the sender on another core | 0, 1, 4, 16 | 0, 0, 1.4, 1.4% | none |
| Each process has its own group, with the sender on another core | 4, 16, 40 | none | none |

So a gateway with a fair share of even a crowded core lost nothing. Where a gateway or the sender is starved further, the new gateway flags zeros that the old one did not.
One guess was that the thread that reads packets, which has a higher priority, starves the link. The last arrangement had no zeros with equal priorities either, so it could not show that.

### A hang after one crash and a restart

In 889564 a node was killed and restarted with its sound disk, but joined without proof that the disk was current. So the sources waited as in [C34](bugs/C34-one-crash-and-a-restart.md).
Each run has mounts of its own, but shares `/dev/shm`, where nodes keep that proof. A node that starts deletes the proofs of all stores that it cannot see, and other clusters were starting on the same machine.
The seed hung again with the shared `/dev/shm`, and kept every promise with a private one.
That is [C63](bugs/C63-witness-deleted-by-a-neighbour.md), which the tester then fixed.

## After shared refusals, delayed paths and C63

2027-01-08, by another independent tester. These were debug builds, two runs at a time on seven cores of a machine under a load of up to 280. **All eleven runs of f1fd73d5 kept every promise that they exercised.**

| commit | seeds | scenes | broken |
|---|---|---|---|
| f1fd73d5 before its rebase, without the fix for C63 | 356872, 356873 | `doubt`, with `how=killed`, side by side | **both: P12, P37** ([C63](bugs/C63-witness-deleted-by-a-neighbour.md)) |
| | 303409 to 303412 | `pooling`, `skewed`, `salvage` and `rack` in turn | none |
| f1fd73d5 | 453659, 453660 | `doubt`, with `how=killed`, side by side | none |
| | 758446 to 758452 | `array pooling skewed salvage rack rack_feed machine` | none |
| | 399797, 399798 | `hosts both_copies` | none |

The first build was run by mistake, and its series was stopped during 303413 (`rack_feed`) once that was noticed. Its seeds were not run again.
In 758448 (`rack_feed`) the takeover took 0.54 s, but the beams again had a gap of 3.1 s. That is the third such gap with only the right to feed, and it is still not traced.

Trials by hand found [A43](bugs/A43-clock-ahead-on-a-delayed-path.md), [A44](bugs/A44-refusal-by-antenna-ends-at-a-restart.md) and [F27](bugs/F27-stray-descriptor-refuses-for-good.md).
In the gateway's simulated world, 200 random runs mixed delayed paths, a clock that slips back by 0.4 to 1.4 s, outages, small buffers and stops. None lost a packet or broke an invariant.
But four had 2 to 40 wrongly stamped packets in the stream, against seven runs before f1fd73d5. They were not traced. The likely cause is the documented limit that a packet is believed if a later one of its antenna had come in time.

## After homes, credit, granted answers and the cache for absent readers

2027-01-08, by an independent tester, who added P112 to P124 and eighteen scenes. These were debug builds, up to eleven runs at a time on eight cores of a machine under a load of up to 360.
The last row had more cores. **Of 154 runs, 148 kept every promise that they exercised. None had a wrong bit or lost a sample.**

| commit | seeds | scenes | broken |
|---|---|---|---|
| 1aaa16c2 | 202608 to 202623; 293690, 293691 | the eighteen new ones | none |
| | 595679 to 595712 | the 34 old ones with no gateway and no timed switch | none |
| | 626282 to 626309 | 28 of those, with `homes=2` | none |
| b3eec471 | 974963 to 974969 | the seven with gateways | **974965 (`salvage`): P88, P105** ([F29](bugs/F29-late-stretch-left-out-of-dumps.md)) |
| | 299514 to 299545 | the new ones twice, without `away` and `home_gateway` | **299522 and 299538 (`relay`): P113** ([F30](bugs/F30-relay-falls-behind.md)) |
| bd01ceac | 119207 to 119209 | `relay` | **119209: P113** (F30) |
| | 720678 to 720684 | the seven with gateways | **720678 (`salvage`)** (F29); **720680 (`pooling`)**, by a mistake of the judge |
| | 162483 to 162486 | `calm overload guests burst`, one at a time | none; the longest stall was 0.23 s |
| 75beb95e | 881042 to 881056 | fifteen, chiefly of disks, power cuts and homes | none |
| a937c217 | 768087 to 768092 | `home_gateway rack_feed lost_home bad_home home_machine full_home` | none |

Seven takeovers under a live leader took 0.33 to 0.78 s. Where the leader died too, they took about 3 s.

In 720680 the judge called a heap lost. Its first 1,984 samples were in the stream, and the other 64 were in the salvage file with the exact bytes. The judge knew only whole heaps.
It now demands each sample in one or the other. That record then passes, and fails if one salvaged sample is taken out.

No scene runs at 90% load (P120), or measures throughput under overload (P118) or the bytes between hosts (P112).

### By hand

- **A control store that has gone back,** with all nodes restarted. In fifteen runs no output was wrong. Six more, from a rest at the edge of a frame, all found [A47](bugs/A47-freed-input-and-a-store-gone-back.md).
  After its fix, none of six had a second content. `status` still shows the restored store's old epoch or floor, which K24 covers.
- **A source or its home cut off from some nodes or readers for good,** in four runs. Output flowed and was exact.
- **A reader away until the stream had ended,** through about twelve switches and ten guests, in three runs. Another slept for a minute with answers of 4 MiB. All were exact.
- **Eleven trials of wrong clocks and held packets** on b3eec471, with the script that found A46. No wrong packet was believed. The later fix of its sibling was not tried that way.

### Tests that were changed

These are the changes from 8ea98fef to a937c217 that do more than follow a rename or add a case.

| test | ruling |
|---|---|
| `the_smallest_disks_still_do_when_sources_restart` | **Weaker.** One of its 32 seeds may now stall, as the open bug C67. The mark would excuse a stall of any seed, with any cause. |
| F27's test of a stray descriptor | **Weaker, rightly:** no receiver could pass the old one without misreading a digitiser. It is stricter about flags, salvage and the message. |
| The spill's share of the disk, and the number of senders with grants | As exact as before, about limits that were raised on purpose. The scene `crowded_out` shows that input still gets the room. |
| `the_backlog_stays_where_it_is_when_a_source_moves` | Stricter. A seed whose plan leaves a node out counts its home copies on all nodes. |
| `an_abandoned_batch_stops_at_once`, and the kernels' random shapes | Larger sizes, and the same demands. |
| `test_deaf_member.py`, and C47's test of repair's memory | As strict, through grants. |
| The test of `ReadAhead` | Removed with that type. |
| Those of A43, A47, C38 and C64, and `a_clock_that_is_put_right…` | Stricter: their marks, or an allowed fate, have gone. |

The manual had raised the bound on a gateway's queues beyond P103. 372a06b0 restored it.

## After the memo in the journal, mirrors and slow guests

This check is far from whole: four runs ended, at a load of 70 to 250 on 32 cores. Nothing ran with a control store that had gone back, with full disks, or with a drain.

| commit | seeds | scenes | result |
|---|---|---|---|
| e28b1bee | 49573 to 49575 | `blackout salvage relay` | none broken |
| | 49572 | a draft of `slow_guest`, with a change of leader | P63, because the scene told the judge the wrong input of the guest. The host was exact, and the guest was evicted. |
| | 715289 to 715292 | `salvage relay least second_loss` | stopped early, and not judged |
| 6fadd71b | 241944 | a draft of `mirrors` | no verdict: the fault `stuttering` fails if its victim is killed. The 52,427 tokens until then were exact. |
| | 241945, 241946 | `slow_guest guests` | stopped early. The first had 11,182 exact tokens, and the second no input yet. |

Neither draft has had a whole, clean run, so no scene yet tests P125 to P135.

An author of some of the changes then ran 32 of the existing scenes on 3a155aeb, beside the test suite. No promise was broken in 379 faults, 178 switches and 2,142,218 compared tokens.

| seeds | scenes |
|---|---|
| 266045 to 266062 | `storm tight hoard full_store guests slow_link tuner bad_disk second_loss blackout rolling home_storm shrunk spill rack salvage deposed archive` |
| 63625 to 63638 | `laggard lasting fill hasty array both_copies hosts machine lost_home relay home_machine away rotten leaderless` |

### Tests changed from 3bde4049 to afae89ba

These were read, and not run. Of the unit tests, only removals were looked for.

| test | ruling |
|---|---|
| `tables_that_are_never_uploaded…` | Accepted. All 16 seeds have 1.8 s without the store's slow commits. It is looser in that any two seeds may pass 2 s with them. |
| `the_slices_of_a_slow_owner…`, in 1a69857a | **Weaker** in its count of mirrored tasks, from over 100 to as many as there are seeds. Stricter in its delay. The count of over 100 has since been restored. |
| `input_below_the_floor_is_freed_only_after_a_memo…` | Removed with that mechanism. `no_free_outlives_the_memo_that_was_set_before_it` and a second case in `test_rolled_back.py` take its place. |
| Those of C25, C67, C68, E11, F20, F30, F31 and G8 | Stricter: a mark has gone, or excuses less. |

## After replacements, rehearsals and rolling upgrades

2027-01-08, by an independent tester, who added P136 to P145 and sixteen scenes. These were debug builds, on a machine of 32 cores under a load of 130 to 280 from other work.

The check now measures how *starved* a run is: the largest share of each second for which one of its threads was ready to run and had no core, from the kernel's `schedstat`.
The sleeper had missed that, since a process that sleeps is served first. The figure excuses nothing. Each run also has its own `/dev/shm`.

### The new scenes, before the whole pass

| commit | seeds | scenes | broken |
|---|---|---|---|
| 79924479 | 699774 to 699783; 762784 to 762791; 216738 to 216743 | drafts of ten scenes | See the mistakes below |
| | 464402 to 464433 | `waiver` six times, and twice each `rehoused drained_host rack rack_feed salvage machine hosts lost_home home_machine home_gateway bad_home moving full_home` | **464406 (`salvage`): P88, P105** ([F32](bugs/F32-full-buffer-doubts-late-packets.md), since fixed) |
| | 13198 to 13209 | `mirrors crawler rescue slow_guest` | none |
| | 235837 to 235856 | `mirrors slow_guest waiver gone_back rectangles dark_antenna drained_host crawler` | **235839 (`crawler`): P128** ([F34](bugs/F34-slow-link-costs-more-than-silence.md)). 235851 gave no verdict |
| | 585884 to 585892 | `crawler`, with `how=link` | **585886, 585888: P128** (F34) |
| debbeb6f | 178811 to 178819 | the same, slow only inwards | **178814 to 178817: P128** (F34) |
| | 173772 to 173791 | `salvage array pooling skewed members deposed rack_feed rescue mirrors` | **173779 (`mirrors`): P125** (F34) |
| a draft of `replace` | 204388 to 204391; 953848 to 953863 | `scans scan_storm scan_blackout` | none, but see 953857 below |
| a draft of rehearsals | 654971 to 654974; 466828 to 466839 | `rehearsal`, drafts of `bad_plan`, `storm mirrors tight away_storm spill` | none, apart from a mistake |
| | 506337 to 506342 | `bad_plan` | **506341: P33, P141** |
| drafts of upgrades | 586838 to 586849 | `upgrade` | none, apart from a mistake |

- **The rule that counts hosts held.** In the second row alone, 15 hosts were wiped as soon as `status` allowed it, and 26 were lost before that. The sources restarted with other bytes each time.
- **Mirrors.** In the fourth row, 29 faults fell between a switch's commit and the cut of a slow owner. Nothing outside shows whether the heir or the owner answered.
  With a sliced reader, such a switch is mostly refused, as the manual says, so the scene has a whole one.
- **953857.** While the leader was cut off from all clients, a `replace --at 307956` waited for 2.3 s. It was then accepted, although readers had reached position 335,872.
  They had right tokens beyond their end, and the new program had all of its own. That is K28. The judge first called those tokens wrong, and now compares them too.
- **506341.** A plan took over that gave half of the state to a node which was stopped for nine tenths of the time. Output then ran at 28% of its rate.

**Mistakes of the drafts.** None of these was a fault of retune.

- `gone_back` blamed clients for refusing a store that had gone back, which is what they should do.
- The first state of `mirrors` needed more processor time than the crowded nodes had, so output never caught up. Two drafts of `bad_plan` were too light and too heavy, and it now uses a slow node.
- A plan numbers the nodes in the order in which they first joined, but `status` sorts them by name. Until the fifth row, some runs therefore slowed a node that had no state. So did 506338.
- 953853 left out `--at 0`. 235851 did not expect a guest to be refused beside a sliced reader. Four runs of `upgrade` sought a client's error in the wrong file, and the record had it.
- Four earlier runs of `upgrade` mixed two drafts that stored different formats under one version. In one, output stopped, and the controllers refused the store.

### Through all 78 scenes

Each pass has 80 runs, since `storm` comes three times, and ran 12 or 14 at a time. **No output was wrong, no acknowledged input was lost, no process died by itself, and no node exceeded its memory or disk.**

| commit | seeds | minutes | input, GB | faults | switches | tokens compared | broken |
|---|---|--:|--:|--:|--:|--:|---|
| c716d81b | 108798 to 108877 | 9 | 48 | 1,002 | 404 | 5.7 million | nine runs, by two mistakes of the check |
| 59570ff5 | 587319 to 587398 | 6 | 47 | 999 | 405 | 5.6 million | **587338 (`crawler`): P128** |

- **587338** had a delay of 5.5 s beside a node that stuttered, against 3.0 s beside a silent one. The run was only 7% starved, so the machine does not explain that. It is counted as F34 by likeness.
  No miss in either pass is put down to the machine. In the second, runs were up to 21% starved, and the longest stall in a switch was 0.23 s.
- **Eight runs broke P29, P56 and P65,** because the judge took a guest that had left `status` for lost. A run now forgets its oldest guests. The judge allows that only once the floor has passed the guest's end, and while eight other ended outputs are listed. All eight records then pass.
- **108875 (`scans`) broke P4 and P139,** with a stall of 0.79 s, although it was only about 10% starved. Its readers opened each scan after the last had ended, which took about 0.35 s, and here they had to open two.
  No gap of over 0.45 s fell inside a scan. They now open ahead, under the same limit. The author of `replace` read both changes, and found them as strict.
- **108827 (`rack_feed`) and 587329 (`home_gateway`)** kept their promises, with takeovers in 0.69 and 0.44 s under a live leader. But the beams of each had a gap of 3.1 s, which is still not traced.

Neither pass exercised P14, P19, P23, P32, P35, P61, P62, P78, P83, P85 to P87, P89 to P98, P103, P104, P106, P110, P111, P130, P131 or P134. `checks/promises` and `--spoil` were not run.

### Tests changed from 79924479

| test | ruling |
|---|---|
| `test_relay.py`, from `open_bug` to `timed(anywhere=True)` | Stricter. Its limit and load are the same, and its mark had excused every failure. |
| `a_reader_whose_true_complaint_is_contradicted…`, now `a_reader_that_vouches_for_every_plan…` | As strict, with the same seeds, gap and count. Like the old one, it needs only 4 of its 24 seeds to show its case. |
| `the_only_reader_of_an_output…` | Stricter: the mark of D13 has gone, and it counts the switches. |
| `a_new_leader_withdraws_a_shadow…`, which is new | **Weaker than its draft,** which failed: it needs one shadow to take over as it is, and not six. Its programs with state had been dropped too, and were put back on request. |
| The test of C25, in 52e44560 | As strict. Its 100 seeds and limit are the same, and further seeds can only add failures. That limit of 18 stalls is now slack, since none stalls. |
| The unit tests of trials | Removed with that mechanism. |
| `another_version_is_refused`; the gateway's oracle; the simulator's observer of amendments | As strict, or stricter. |

## After suppliers, turns, relays and lost input

These ran at d6964963 and 28c7e6ec. Eight runs with suppliers, and those of `fft` and `reprocess`, used the build that first had `Cluster.supply`. All shared four cores, and were up to 88% starved. **The cluster gave no wrong answer, lost nothing, and acknowledged nothing falsely.**

| what | runs | seen |
|---|--:|---|
| `suppliers` | 10 | The leader ordered 89 moves. A fault followed within a second of each that the scene had provoked. Six runs had only the right to feed. No source reopened before an acknowledged position. |
| `turns` | 4 | 74 moves of gateways were asked for, each with a fault. All 55,792 heaps were exact. One run had only the right to feed. |
| `late_home` | 2 | With the other nodes frozen in mid-fault, all 694 acknowledged blocks were on two hosts. |
| A spared machine, by hand | 2 | One source of four trailed, beside seven nodes on four hosts. Its machine held no block, and all 648 were on two hosts. Output stayed exact when a host of three nodes then died. |
| `lost_home`, `bad_home`, `relay`, `moving`, `rivals`, `home_storm` | 1 each | All kept. |
| `double_loss` | 7 | **Output was back 0.24 to 1.07 s after its time was up.** 10 to 75 beams were withheld, each of which read a lost block, and the rest were exact. No other node's file had a block of samples that was given up. In two runs the active gateways died too. |
| `given_up_input` | 15 | 29 losses, of which 7 restarted the state. All tokens had the value that the manual gives. After a restart only the reference judges state, and it gave all 13 recordings again. |
| TLS, through a relay | 1 | Of 38,801 records, cut into 91,848 pieces, 108 were flipped, shortened, dropped, repeated, swapped or led by a plain one. No connection carried records for over 0.45 s after that, and 132 MB came back exact. |
| `fft`, `ifft` | 14 shapes | Nine, of 1 to 2²² points, were within 2·10⁻⁷ of NumPy, with the reference's bits. Five bad ones were refused clearly. |

- **`reprocess --force` could overwrite a recording,** if the output's name led out of a missing folder, as `new/../{name}.npy` does. That is now refused.
  Two flaws stay. `--resume` keeps a short output after its observation has gained files, and `{beam}` in a recording's own name is taken for the pattern.
- A reading of `net/src/tls` found no fault. Each nonce comes from one counter, which advances even if the write then fails. A record is opened into the unfilled part of the caller's buffer, which counts as filled only once the tag is right. A bad record ends both directions.
- **A mistake of the check:** its first judge put the zeros of both losses into all marked tokens. One that is read between two losses rightly has the real samples of the second.
- Two runs broke P84, since the reference took over 60 s while 84 and 95% starved. By hand it needed 15 and 21 s of a core, and gave the recordings' bits.
- Sparing needs three sources, so no scene reaches it. `--placed` gateways were not tried, and `--spoil` does not know the new judges.

### Tests changed from 185a0c16

| test | ruling |
|---|---|
| The observer's `bystanders` | As strict for a main program, by reading. A best-effort guest can be neither a replacement nor a mend, names are never reused, and `--next` takes the excuse away. No planted bug shows that this check fires, and none did before. |
| `test_storage_small_third_host.py`, deleted | **One case was lost:** a small host that is there at the submit. It is back, in `test_small_host_losses.py`. All four old cases pass unchanged. |
| `test_blocked_drain.py`; the test of F57 | As strict. Their file systems shrink after the node has measured them, so it still counts on too much. |
| The three of 37f46373 | As strict. Limits and totals are the same. `test_hosts.py` now looks at every line of `waiting_for`, and not only the first. |
| `the_stream_goes_on_when_losses_leave_the_second_host_too_small`, which is new | It adds a quarter to the least disks, since a first plan can crowd a source out on those. That stall has no test or page of its own. |

## One checker

There were two outside checkers, each with its own cluster, clients, record and judge, and its own numbers for the promises. The older one, `checks/promises`, was last run long before the block path changed, since nobody ran both.
It is now a part of `checks/outside`. A *job* says what a run computes, so the same sources, readers, operator and judge serve the words and the standard chain. 572a65b0 has the old one.

| only the old one had | now |
|---|---|
| the standard and search chains against NumPy alone, with four uneven sources, samples that pack, live or fixed tables, long sums and a guest | `beam_storm`, `long_beams`, `calm_beams` |
| a loop of written stages with `State` | `stirred` |
| slip and least rate; switches behind a full store | `calm`, `calm_beams`, `backlog` |
| commits of readers, flushes inside frames, sources beyond the stream's end | the storms above |
| `status` while the disks or etcd hang | `hung` |
| the limit of a full store | `full_store` |
| `retune up` after crashes and lost folders; somebody else's cluster | `visit` |
| the soak | `soak` |
| ten spoiled records | `--spoil` on `calm_beams`, which has 14. All were caught, as were the 12 of `calm` |

Its faults were all in `storm`, `blackout`, `hosts`, `rolling` and `doubt` already, though those run the words and not the chain. Its flag `--dealing` has no successor.

### The list

P255 to P272 were written from the manual, for relays, moving slices, lost input, the schedule, the upgrade with one stop and several drives. P1 to P254 were read before that, so they were not derived independently again. They are now P396 to P413, and the tables below have their old numbers.

### Attacks on successors after a double loss

The scene `successors` showed A261 in three of four runs on 572a65b0. It also showed a stream that stood for good, because a lost snapshot was never counted as missing. The mend of A261 changed that count, and it has not come again.
Its judge then learnt the new rule: the last samples of a position are its content, and a reader that has had others must be told. It computes the loop through zeros and restarts with NumPy alone.

| build | runs | give-ups | tokens that changed, all declared void | wrong tokens, streams too long |
|---|--:|--:|--:|--:|
| a draft of e54cf2e0 | 46 | 164 | 826,410 | 0 |
| 6aac58e1 | 16 | 49 | 221,342 | 0 |
| d9507b3b, always with state; two runs are of `given_up_input` | 12 | 35 | 63,082 | 0 |

- **Old disks get the weaker rule even when the loss is known.** In seed 375003 `status` already listed one source's blocks as missing, and the other's successor still wrote over acknowledged tokens at once. Its connected readers were told. A dead one would not have been, as [the limits](../docs/lost-input.md#limits) say.
- **Two mistakes of the check.** It wanted a resumption for each opening, but one covers all the gaps that its successors then fill. And `given_up_input` did not replace expelled nodes, so seed 380015 was left with one node, and waited.
- Two of 1,500 simulated seeds with `--amend` failed on the draft, where a reader that lied about its position had a sound source refused. e54cf2e0 believes a reader only after a known loss, and passes both.

### Tests changed from 185a0c16 that nobody had checked

All by reading, but for the last.

| test | ruling |
|---|---|
| `a_plan_that_the_links_cannot_carry_is_undone_with_no_stall` | Stricter: its verdict is due in 8 s again, and it has a bound outside its mark. That bound of 1 s is what an unguarded plan gives, so it shows little. |
| `…from_nodes_that_a_member_has_gone_on_without` | Stricter. It excuses no seed, where it excused two, and needs 12 expulsions for one. Its fault still has the successor send other bytes. Its planted bug was not run. |
| `test_a_running_source_keeps_its_buffer…` | As strict. It takes either wording, and now demands a node's name. |
| The two tests of an interrupted source; `etcd_kit.py` | As strict. They only wait until their case is staged. |
| The observer's exemptions for input that was given up | As strict for every run with no loss. From a loss on, `names.rs` compares no intermediate values, so only outputs are judged then. |
| `tally.switches`, `messages_that_are_late…`, `state_comes_back…`, `a_switch_onto_slow_links…`, the scenes' 5.5 s, `WeakHost`, the dashboard's test | Stricter. |
| The reader's tests of probation | They follow the new rule, with as many cases. A probation no longer passes by itself after 6 s. |
| `the_backoff_grows…`, deleted; `the_home_of_a_source_that_trails…`; `a_crowd_of_homes…` | The first went with its mechanism. The others assert what they did. |
| The tests of TLS and of the arena | As strict. `bytes_arrive…` no longer has a peer ask for a key update, but `rustls_understands_our_records…` does. |
| `compiled.rs`, the tuner's model, the formats, `alerts.yml`, `shapes.py`, `axes.rs` | As strict, or only added to. The new factors of the model are 1 by default. The gateway's model and the planted bugs were not read in full. |
| `test_many_subscriptions_without_readers…`; `test_the_standard_chain_keeps_up…` | Unchanged limits. |
| `nothing_moves_under_pauses_of_nodes_or_too_much_input` | New, so it replaces nothing. It has no slow nodes. |
| `the_stream_goes_on_when_losses_leave_the_second_host_too_small` | What its larger disks avoid is no stall. On the least disks, in 1 of 48 seeds with no fault, a source is refused and told which `--disk` will do. It is now F302. |

### Tests changed from 572a65b0 to c7acff20

All by reading, but for the first.

| test | ruling |
|---|---|
| The simulator's operator | **Weaker.** It now gives input up whenever a successor waits, also among drawn faults, and nothing checks that the wait was needed. It did so in 4 of 400 fresh seeds. In each, two disks had come back empty or old, and 572a65b0 had gone on by itself. |
| The observer of resumptions | **Weaker, as the promise is.** Once a loss is accepted it believes any resumption, and does not compare it with what the leader knew. Its check that somebody had asked for it came and went in one day. Scripted tests hold both. |
| The tests of A261, A262 and C263 | Stricter: no marks, and more seeds. C263's three drawn seeds, and seed 100 for frames that only an adoption tells of, became a script and a unit test. |
| `no_timer_retires_a_plan…` | As strict. Three slow nodes take the place of no hedging, and it still demands an overlap of 10 s. |
| `a_plan_that_the_links_cannot_carry…`; `output_soon_recovers_when_nodes_with_heavy_state…` | Stricter: 500 ms for 1 s, and the mark of F54 is gone. |
| `test_small_host_losses.py`, the two tests of calibration, `test_feed_right.py`, the writer's tests | As strict. They share their set-up, or follow a message. |
| `long_firings_keep_every_promise` | Stricter: C151's mark is gone. The simulated reader now confirms after 30 s what it had withheld for ever, which no promise allows it to. |
| The observer of freed blocks | It excuses freeing a last copy if both nodes that had agreed to keep it have since lost their disks. No node could know that. |
| No debug assertions in four crates | As strict. Tidy keeps those crates free of them, and overflows still panic. |

## The last tour

`python checks/outside --tour` took about eight minutes on eight cores, which other work shared.

| commit | seeds | runs | input, GB | faults | switches | broken |
|---|---|--:|--:|--:|--:|---|
| 572a65b0 | from 371000 | 35 | 20 | 559 | 178 | A261 and the lost snapshot in `successors`; [C370](bugs/C370-a-scheduler-that-starts-in-an-election.md); E29 in `bad_plan`; twice a mistake of the judge, which knew of only two sources |
| a draft of e54cf2e0 | from 374000 | 35 | 19 | 589 | 164 | E29 in `bad_plan`; two limits of time, at 70 and 77% starvation |
| d2fc5b8f | from 378000 | 37 | 22 | 669 | 219 | see below |
| d2fc5b8f, seven more scenes | from 379000 | 7 | 5 | 129 | 56 | see below |

`busy_plan` gave no verdict in any, since the cores could not carry its first plan. The scene `upgrade`, which needs a second build, was not run.

### Promise by promise, on d2fc5b8f

**No output was wrong, missing or doubled, and no acknowledged input was lost but with both its copies.** Runs were up to 86% starved. With no fault the worst stall was 141 ms, and the worst slip 130 ms.
Nodes with three drives and gateways with several readers were among the runs. The archives of bccd3e95, d8f0b98b and c374c22e opened whole: all 28 tests of `tests/upgrades` passed.

| verdict | promises |
|---|---|
| kept in every run that tried them (90) | 1 to 10, 15 to 18, 21, 26 to 32, 34, 37 to 40, 42, 43, 46 to 50, 52, 53, 55, 57 to 60, 62 to 66, 72, 73, 75 to 77, 80, 82, 84, 93, 100, 101, 107 to 110, 112 to 116, 119, 121, 123, 136 to 139, 142, 197, 255 to 258, 260 to 267, 269, 270, 272 |
| missed in one run each (11) | 11, 12, 33, 56, 79, 81, 88, 105, 125, 141, 259 |
| not exercised (171) | 13, 14, 19, 20, 22 to 25, 35, 36, 41, 44, 45, 51, 54, 61, 67 to 71, 74, 78, 83, 85 to 87, 89 to 92, 94 to 99, 102 to 104, 106, 111, 117, 118, 120, 122, 124, 126 to 135, 140, 143 to 196, 198 to 254, 268, 271 |

| missed | run | what happened |
|---|---|---|
| P33, P141 | `bad_plan`, 378031 | A plan that gave state to a node with a crawling link was kept. That is [E29](bugs/E29-a-bad-plan-fills-the-links.md), and the scene showed it in all three tours. |
| P56 | `one_stop`, 378021 | A switch returned, and was undone 23 s later, while a reader that had trailed worked through it. So `status` showed the older epoch again. The manual had allowed that only for rare frames. |
| P11, P79, P81, P88, P105 | `rack_feed`, 378029 | The starved process that plays the digitisers lagged by up to 1.2 s, with `--wait 0.2`. One gateway then doubted 2.6 s of samples as early, and salvaged them all. That fits [the limit](../docs/gateway-reference.md#limits) on delays that set the array clock back. A second run of the seed kept all five. |
| P259 | `double_loss`, 378028 | The bytes of one block that was given up were in a survivor's file. **That is not traced.** A third copy that had been freed would look so. A second run of the seed had none. |
| P12, P125 | `mirrors`, 379001 | With heavy state and 33% starved, output was still 19 s late 30 s after the state had left a slow node. Not traced; F34 describes the like. |

On 6aac58e1, `successors` 375010 made no progress with its loop for 70 s, while wholly starved. It ran through on d2fc5b8f.

### Fresh seeds

A seed costs about 0.35 s of a core. On 572a65b0, all 4,000 from 83,000,000 passed. On d2fc5b8f, **9,997 of the 10,000 from 84,000,000 passed,** with 54,234 faults. The longest stall in a switch without faults was 366 ms.
The three others fail on d9507b3b too. By their traces each is the doing of the simulator's own operator or observer. The observer has since learnt of nodes that were written off, but the third seed was not run again.

| seed | complaint | what happened |
|---|---|---|
| 84000750 | A run ended unasked. | It was still loading, and was dropped since its submitter had not been heard for 8 s. The real client says so all the time, but the simulator's only while its tables move. 572a65b0 does the same. |
| 84002944 | No progress. | After several lost disks, `status` asked for `give-up` or `forget --accept-loss`, and the operator did neither. 572a65b0 does the same. |
| 84005961 | A source may write again. | The operator gave input up just after two holders had gone, one of them only for a while. The observer counted only scripted faults as an accepted loss. |
