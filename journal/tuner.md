# The tuner

**The problem.** Follow a node that slows down within seconds, and do nothing for a day under noise that, over any two
seconds, looks just the same.

## Two moves instead of one

The standard chain's best plan names no node, and the holders of a frame already take its work from each other. So nearly all
that a change of speed calls for is new shares of input, which cost one entry in the view. We let those follow the present, and
make a switch go by what a node can be *depended on* for. Shares do sometimes change under noise, and the tables count them.

## The naive rule

Mean speeds over a short window, the best plan for those, and a threshold on the predicted gain
(`crates/tuner/tests/main/naive.rs`). It is even told the true costs. Both rules ran in a closed loop on speeds recorded from
real nodes (`crates/tuner/traces`). Each cell is switches + changes of shares.

| trace | chain | naive: 2 s, 10% | naive: 10 s, 25% | the tuner |
|---|---|--:|--:|--:|
| pauses, 76 s | standard | 0 + 70 | 0 + 6 | 0 + 6 |
| | search | 42 + 2 | 14 + 3 | 0 + 4 |
| crowded cores, 185 s | standard | 0 + 146 | 0 + 24 | 0 + 43 |
| | search | 98 + 10 | 68 + 4 | 0 + 43 |
| drift, 72 s | standard | 0 + 68 | 0 + 14 | 0 + 27 |
| | search | 40 + 2 | 35 + 0 | 0 + 27 |

On the search chain the naive rule moves the baseline to whichever node looks fastest, every two seconds: the gain that it sees
comes from the shares, but it credits the whole proposal. A longer window and a higher threshold hardly help. The tuner compares a
new plan with the old one *at its best shares*, and that alone removes most of the thrash.

Our own first version (7a4c69d) thrashed too. It mended any share that was 25% off, and made 7 changes in 10 s on equal nodes,
because one task's processor time varies that much with what shares its core. That part of speed is now averaged, and only the
part of a core that a node is granted may jump.

It thrashed a second time, where we had thought changes free. Under a plan whose teams are the limit, the best shares swing with every noisy speed. On twelve crowded
machines they flipped between 1% and 14% four times a second, for forecast gains of 0 to 17%, and each change has every standing request routed again. A change must now promise a gain to be made at once.
In the drift model, over 14 seeds, mean p99 delay went from 1.36 to 1.38 s on the main job, from 1.58 to 1.39 s on the search chain, and from 1.78 to 1.83 s with slow arithmetic, where 10 seeds held in place of 13.

It thrashed a third time, on processors without AVX-512. A node whose task would take over 0.6 s had its latest speed squared, which
doubles the noise, and with slower kernels that is half of the nodes. Only a test on such a machine showed it. The tests now pin the kernels'
costs (`KernelCosts::pin`), and replay the traces with those of every instruction set, whatever the processor has.

| the penalty goes by | changes of shares on the crowded trace: AVX-512, AVX2, portable | drift model at 0.8 and 0.95 GB/s: mean p99 | repeated work |
|---|--:|--:|--:|
| the latest speed | 41, 80, 96 | 1.77 s, 1.92 s | 2.4%, 2.3% |
| the expected speed | 43, 53, 60 | not run | |
| **the dependable speed** | 41, 46, 43 | 1.60 s, 1.93 s | 2.3%, 2.1% |
| nothing: no penalty | 41, 40, 41 | 1.60 s, 1.96 s | 3.2%, 3.0% |

The model ran `scenarios/main.toml --kernels 3.6 --seeds 8`. With AVX-512's costs, at 2.6 GB/s, its figures did not change.

## Links and disks

A node with a bad link looks idle and fast, and a link that nobody fills shows no limit. What we tried, on 12 nodes with every link
or disk limited and then one cut to a fifth:

| rule | what happened |
|---|---|
| Late receipts, then blame by the counters (7a4c69d) | In overload it blamed the disks of half the nodes, which were in memory. On link-bound machines shares swung between 0.2% and 18%. |
| And the *wait* must stand out from a good node's (abcdd73) | The right link was found in 4 s. But its neighbours queued, their waits stood out too, and most were blamed in turn: 51 s to recover. |
| The *rate* must stand out, with the same small share for the slow node | Not run alone: with the rule before, the slow node's rare frames already made p99 2.6 s. A holder gets two frames in a row. |
| The rate must stand out, and a node too slow for a frame is only on trial | Delay under 2 s after 7 s for a link, and 9 s for a disk. |

The last row did not hold where a frame takes nearly half a second on a *good* link: there recovery took 35 to 56 s. [Full links](full-links.md) has the cause.

A probe must cost nothing, or it has to be rare, and then recovery is slow. Hence the trial: the slow node gets a third copy, and
is measured as before.

We subtracted the processor's part from a disk's busy time, to keep from blaming a disk in memory. On a node that was also
fetching input this made a slow disk look mended. Now nothing is subtracted, and a disk that does twice what the processors can
take in is never blamed.

Limits that hold for all nodes alike count in the choice of plan, but not in the shares. They may be one shared disk, and equal shares
would then only burden the slow processors.

## What new shares gain

Delivery cannot show it: a cluster that keeps up delivers what comes in, and holders take work from a node whose share is too large. So `why` gives what the old and the new shares could carry
by the nodes' timings 5 s later, with the real output beside it. A mean over those seconds was tried first. It began with the very samples that had caused the change, so shares for a slowdown
that passed at once were "seen" to gain 98%, when they lost.

## What a day of noise showed

- One pause in 400 lasts the 3 s that mark a node down. Any plan that named it switched twice, about every three minutes. A silent node
  now keeps its shards for 3.5 s more, and a returning one causes a switch only for a gain. With 1.5 s more, two pauses in a row still caused two switches in a day.
- The simulator at first charged a pause to the task as processor time. That is wrong for a stopped process, and we mended it. But it
  is what a stopped virtual machine does, and it caused 8 switches in 18 minutes. So one task now counts for at most 2.5 times the usual.
- A second of backlog was taken to mean that a plan was at its limit, even where one unit takes a second. A sound switch was then undone.
- What a structure had cost was forgotten after an hour, so a plan that the model flatters would have been tried hourly. It now gets
  another chance only from a plan that cannot keep up.

## The model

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

Where a team was the limit, input went to whichever node had most room: 98% of it, once. Shares are now as even as 1% of the rate allows.

A search that insisted on a faster plan tried all 92 styles whenever there was none: 1 s for 1,000 nodes, against 0.15 s without that.

Some of the error over an offline search is the search's own. In 5 s a plan is timed for about 3, while it still lives on what the last one left, and prices have had one or two of their steps.
Nine of the worst on the standard chain were 19 to 150% off once running. Given 16 s each, six were within 15%. The rest stayed 26, 42 and 45% too high; two of them had left a quarter or more of the processors idle.
But to run only the worst again flatters the model: with 10 s for *every* plan of the receiver (`bench/tuner --plan-seconds 10`), still only 33 of 56 were within 15%.
