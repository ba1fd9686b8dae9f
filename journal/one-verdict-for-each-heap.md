# One verdict for each heap

## The problem

[The gateway that does not guess](gateway-that-does-not-guess.md) judged packets, in three queues with rules of their own: one for early packets, one for the first packets of long heaps, and a backlog for late ones.
The leader kept the clock, and a *front* that was made of each antenna's last packet. Each fix added a rule, and six bugs stayed open:
[B63](bugs/B63-one-repeated-or-lost-packet-keeps.md), [B90](bugs/B90-a-wrong-clock-beside-long-heaps.md), [B93](bugs/B93-repeated-packets-of-long-heaps.md),
[A106](bugs/A106-a-clock-ahead-of-a-short-wait.md), [A120](bugs/A120-elections-widen-the-clock.md) and [A121](bugs/A121-a-lagging-clock-beside-early-heaps.md).

## The design

A packet's *lead* is its last position, less the sample rate times its time of arrival. A delay can only lower it, so the greatest lead of a heap tells its time best.

1. An antenna votes its greatest recent lead. Only a packet beyond its furthest accepted one votes ([votes.rs](../crates/gateway/src/votes.rs)).
2. Each gateway keeps its own clock, and moves it only as far as a majority of all antennas demands ([clock.rs](../crates/gateway/src/clock.rs)). The leader counts votes, and inherits nothing.
3. A place closes when it is whole, or `--wait` after the furthest packet has passed it and the clock has passed the end of its heap.
4. One pure function judges each heap ([verdict.rs](../crates/gateway/src/verdict.rs)). Heaps whose verdict is not final wait in one queue.

A heap whose place closes, or that finds the buffer full, is salvaged at once as doubted, with the number of its *case*. The notes on it stay in the queue, and the same function goes on judging them.
If it comes to believe the heap, an *acquittal* follows in the salvage file. So the backlog's share of the buffer is gone, and a kill no longer loses late samples that were waiting.

## What no receiver can tell apart

One second of an antenna, heaps 200 to 299, comes three seconds late, and heap 290 is lost. Or heap 200 is lost, and heap 290 is stamped as 200 and delayed by 2.1 s.
The same timestamps arrive at the same moments, and in the second case heap 200 is 0.9 s wrong. B63's test demanded the first in the dump, which would put the second there too.
So the dump has only believed samples, and the rest go to `NAME.doubted`. [test_late_stretches.py](../tests/gateway/test_late_stretches.py) runs both.

## Where the code left its model

The design was first a model of one slice with a set clock, no standby and no limit on memory. The real simulation and the tests on real processes changed it in these ways.

| the model | what was wrong with it | the code |
|---|---|---|
| The salvage file logs the votes, and a dump judges again. | A verdict also needs the place and arrival of every timely packet, so a gateway that salvages nothing would have to log all the time. This was not built. | The file logs the verdicts. |
| A late heap is believed as soon as its antenna has caught up. | By reading, a clock that is ahead on a delayed path catches up just before its first early packet. Three older tests stage that. | The older 0.4 s without a sign of a wrong clock is kept. |
| Every late heap needs a run without gaps. | One loss in a delay of the whole array would cost all the samples before it, which c374c22e stored. | Only a heap that others have overtaken needs that. |
| An antenna has caught up when it reaches the clock. | The clock runs on after the last heap, so no straggler of an observation's end could be dumped. Ten older tests demand that. | It need only reach the furthest packet. |
| The leader returns only the live votes' bounds. | A silent slice must learn that the others go on. A gateway that restarts while most antennas are dead would trail by its whole outage. | It also returns the furthest position, the last bounds on which a majority agreed, and a lower bound for unset clocks. None can widen a set clock. |
| The clock follows each count. | A count inside a burst of held packets saw only the oldest, and set the clock back by 3 s. A lagging clock then looked timely. | It goes back only as far as two counts demand. |

## Wrong guesses

- A timely packet vouched for its heap by the clock of the moment. If the clock had gone back meanwhile, wrong heaps were believed, in 13 of 600 seeds with delayed paths. Now the clock that found the heap late decides.
- A late packet was doubted for good as soon as its antenna was suspect. That lost the start of the second long heap of a run in about 50 of 600 seeds, since the first heap is ahead of the unset clock. No verdict is now final while the rest of the heap may come in time.
- A timely heap vouched at once for its stragglers. A clock that had slipped back by one heap then filled that heap's holes, in 2 of 600 seeds. Such packets now wait half of `--wait` for a second content.
- An antenna counted as lagging from its first overtaken packet. On real processes, a sender that stood still twice within one heap then lost the rest of its burst. It counts so only 0.4 s later, as before.
- Zeros were thought to need no hold for unfinished heaps, since they wait for the end of the heap. But nobody knows where an antenna's first heap ends.

## Measured

**The seeded adversary** passes its 600 usual seeds in each of its five settings, and A120's and A121's. Three earlier rounds of 10,000 to 15,000 runs beyond those each found one to three failures, whose causes were mended. A last round of 10,000 fresh runs found none.
Its judge has one new excuse: a packet may be believed if another of its heap came in time. All eleven planted bugs are still caught.

**Long heaps** have [seeded runs of their own](../crates/gateway/tests/main/long_heaps.rs), since the adversary's heaps are short. In 2,000 fresh seeds, none of 4,486,990 timely packets of right clocks was lost, and none of 7,733 packets that were over 0.4 s wrong on a prompt path was believed.

**A packet's cost** was timed in the state machine alone, with 32 antennas, no socket and warm caches, on a crowded machine. Each cell is the best 8 ms of a run, for three runs in turn.

| payload | c374c22e, ns | now, ns |
|---|--:|--:|
| 256 B | 222, 228, 234 | 272, 253, 270 |
| 1 KiB | 243, 233, 258 | 309, 296, 246 |
| 8 KiB | 437, 448, 525 | 566, 500, 436 |

So a packet costs about 40 ns more, and neither version allocates for one that is in time. At 8 KiB, 5 GB/s takes a third of a core here. The whole gateway was not timed.

## What it costs

- A lone antenna that falls behind while most others are silent is salvaged. c374c22e took that for a stall, and stored its samples, right or wrong.
- A late packet among timely ones needs its antenna to have lost nothing since, and not only up to the next timely one. Otherwise it is in `NAME.doubted`. So is the start of a long heap whose last `--wait` of packets is lost.
- Zeros come up to one heap later.
- After a change of leader while no majority is heard, a gateway that starts has an unset clock. It used to inherit a set one.
- The code is no shorter. Three queues became one, but the votes and the clock moved from the leader into each gateway.

## An independent test

A tester who had written none of this ran random scenes of 16 s on real processes, for half an hour on crowded cores. Each stretch's bytes named its true time and antenna, and the time of each packet was recorded.
A scene had three to eight antennas, one or two slices with or without standbys, heaps of 0.02 to 0.64 s, and a `--wait` of 0.05 to 0.5 s. Timestamps wrapped at 40 or 48 bits.
Clocks stepped and drifted, and packets were delayed, held, repeated, shuffled and lost. Gateways were paused, stopped and killed, controllers paused and killed, and nodes paused.

In over 400 scenes, no packet that a surviving gateway heard was missing from both the stream and the salvage files, no flag disagreed with its samples, and nothing hung.
In two scenes, c374c22e wrote the salvage files. After the upgrade, the dumps had the same bits as its own.

It found five bugs, all now fixed: [A140](bugs/A140-a-copy-of-an-early-packet.md), [A141](bugs/A141-stragglers-of-a-clock-that-was-put-right.md), [A142](bugs/A142-a-lagging-clock-with-no-controller.md),
[A143](bugs/A143-the-first-reply-of-a-new-leader.md) and [B106](bugs/B106-a-vote-from-inside-a-burst.md). Most of the scenes ran before those fixes.
These cases remained, and the manual's limits did not state them. The second and third have been [mended since](clocks-that-lag.md). Each has a twin with right clocks.

| what was seen | its twin |
|---|---|
| Three antennas of five were delayed by 0.7 s, and 182 timely packets of the other two missed the stream. With c374c22e, 186 did. Without a controller, a gateway's clock stayed back until the controller returned. | The array stalled, and two clocks ran on. |
| Half of the clocks were wrong alike. After one delay of the array, they were believed until the end, and the right half was doubted. | The halves have the other roles. |
| Two clocks of five lagged by 1 s. The array was then held up for 2 s, and 460 of their earlier packets came into the dump. | Their paths had a steady delay of 1 s. The dump need not take those either, so this could be made stricter. |
| A clock was one long heap ahead, and its burst took over half of `--wait`. The first packets were flagged as real. | A right sender sends each packet as it is sampled. |

Not tested were VDIF, heaps of several antennas, `--close`, `.dada` files of doubted samples, and high rates. One scene had heaps of 5.12 s, beyond the manual's 4 s. Its bursts took over a second, and one heap of every sound antenna was doubted.
