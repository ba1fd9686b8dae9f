# The tuner

2027-01-04. The tuner chooses structure only, and goes by the rates that nodes measure for the dealer. It switches once staying has
lost as much as a switch costs, and undoes a switch that fails. [The measurements against frozen plans](tuner-phases.md) came later, and changed how it rates nodes.

**The problem.** The first tuner also balanced input, by *shares*. Its whole gain on the main job came from those, with no switch, and most of
its code guessed at slow links and disks from how long sources waited. It guessed badly: it blamed the neighbours of a bad link, and rated
a plan at 19.5 GB/s on links that allowed 1.9. Once frames were dealt late, shares had nothing left to do.

## What is left for a switch

Less than we expected, because a node that is dealt no frames has its whole processor for its shard. So a slowdown matters only once the
node is slower than the part of the work that is fixed to it.

| program | work in kernels with state | what a third of the nodes at 0.15 speed did to a plan that used them |
|---|--:|---|
| the search chain, with 64 beams of 16 antennas and 4 spectra an output | 3% | nothing that a switch could mend |
| `heavy-search.toml` | 28% | from 180 MB/s to 30 |

Our first scenario slowed two thirds of the nodes, and in the model the tuner reached only 0.93 to 0.98 of the best frozen plan: when most
nodes are slow, so is the best plan. A switch gains where a *minority* becomes bad and holds fixed work. `scenarios/tuner/phases.toml` has that.

The naive rule (mean speeds over 2 s, and any gain of 3%) used to switch 40 to 98 times on the recorded traces of the search chain. With dealing it
makes no switch there, and 1 to 5 with heavy state, so it is no longer kept as a control.

## One estimate

| choice | what happened |
|---|---|
| The median of a link's rates | On a crowded machine, uncapped links read anything from 70 to 1,200 MB/s, and sound ones were blamed. |
| **Their upper quartile** | A transfer can only be held up, so the noise is all on one side. |
| Add the answers that arrive while input is timed | One answer can be many times a block. A link of 10 MB/s read 14 to 29. |
| **Take the greater of the timed rate and all that the link carried** | Both are lower bounds. |

The dealer's moving average reads a link about a quarter too high, since the last blocks of a frame have it to themselves. On capped links, forecasts were then 56% too high.
So whole bursts of transfers are timed, and 85% of their rate is counted on.

A slow processor receives slowly, and such a node came back with a link of 65 MB/s on its record. Links and disks are now not rated while the processor is slow.

A node that was stopped for 95% of the time looked sound at a light load, because its few tasks fitted between its stops. It now counts the time before each very late tick as stopped.

Idle nodes probed their speed only while frames were dealt. When the stream stood waiting for a better plan, recovered nodes went unnoticed, so they now probe for 10 s more.
The probes' time was also taken for the cost of traffic, which lowered the forecast by 40% at a light load.

## When to switch

The rule is that of ski rental. It replaced a least gain, a payback time and two waiting times.

- Nodes that slow down together are believed a moment apart. A plan made for the first of them used the rest, and needed a second switch. Plans are now made for the levels that nodes are about to have.
- Any swing of a quarter counted as a recovery, so noise before a real fall held the real recovery down for a minute. Only large swings count now.
- A plan on probation was "undone" because the nodes under it had slowed. Probation now ends when the nodes explain the shortfall.
- After a failure the tuner tried the same structure with each other span, and then every other structure, one every 18 s. Lessons now ignore spans, and failures back off.
- Under a quota, a node with little to do seems twice as quick as it is. It kept a small shard, and the plan delivered 170 MB/s where one without it gave 290. Nodes under half speed now get no state.

## The search

It used to pick the best layout at its plain settings, and then vary only that one. A loop with heavy stages then got `unfused` (252 MB/s), although
`dealt` with other settings was rated at 313. Each layout is now searched by itself. For 1,000 nodes a decision takes 0.36 s, where it took 0.14.

Work that is divided in advance may fill only 85% of a node in the model. Without that, a plan that fixes everything to nodes tied with a dealt one, and then lost 15% to noise.

## The cost model, as first fitted

On a busy machine real costs were 1.4 to 2 times the compiler's guesses, and not evenly. A fit over 31 plans on crowded cores gave 0.52 core-s for a GB
stored and 0.39 for a GB at either end of an exchange, where we had guessed 0.3 and 0.2. One figure a second cannot settle several prices, and a fused plan
exchanges nothing. So one factor scales all prices, and a second only those of exchanges.

Under a quota, tasks of a millisecond showed a speed of 0.34 to 0.43 where the truth was 0.25: the kernel holds a process up between
such tasks, not in them. A task's way to its worker and back now counts.

An offline search found a quarter of our tile to be faster for a wide receiver (6.4 ms a unit against 7.7). Its last stage fires
once in 1,333 positions, and we had made the tile hold one firing, which it does not need.

With a span shorter than a firing, most units have nothing to do and are never timed. We took the busy ones' cost for that of all, and the model fell to
0.4 of the truth for such a plan and the one after it.

A fit over some 90 plans showed that separate prices for bytes, tasks and messages would not help: the error in traffic's cost fell from 14.5 to 13.7% on the standard chain, and
from 22 to 21% on the receiver. The price of a message is not fixed. Where they are many, one wake-up serves several, so such plans run up to twice as fast as predicted.
Counting what teams that are cut alike keep on one node would mend the unfused plan's traffic (9.4 bytes a byte predicted, 5 to 7.7 measured). We built it and
took it out, since placement then no longer kept unequal nodes busy.

The model could not tell tiles apart. On the wide receiver a unit took 6.9, 5.4, 6.0, 7.0 and 9.8 ms with 1/16, 1/4, 1, 4 and 16 times our tile, and the model said 9.9 or 10.0 for
all. A tile that outgrows the cache for no kernel's sake now has a price. Two other programs were within 4% from a quarter of the tile upwards.

A search that insisted on a faster plan tried all 92 styles whenever there was none: 1 s for 1,000 nodes, against 0.15 s without that.

Some of the error over an offline search is the search's own. In 5 s a plan is timed for about 3, while it still lives on what the last one left, and prices have had one or two of their steps.
Nine of the worst on the standard chain were 19 to 150% off once running. Given 16 s each, six were within 15%. The rest stayed 26, 42 and 45% too high; two of them had left a quarter or more of the processors idle.
But to run only the worst again flatters the model: with 10 s for *every* plan of the receiver (`bench/tuner --plan-seconds 10`), still only 33 of 56 were within 15%.
