# Slow nodes

2027-01-08. A link is tested when output is far below its forecast. A node that crawls gives up its shards as a dead one does. A plan that cannot carry the load is left at once.

**The problem.** A slow link under state stopped the stream until it healed ([C70](bugs/C70-slow-link-under-state.md)). And when pairs of nodes slowed to a quarter, delay reached 4 to 15 s at 60% of the calm rate.

**The method.** The drift model now runs any program, flat out or at a fixed rate, with killed nodes and slow links and disks. Its tasks take what the compiler guesses, so the tuner's model is truer there than in life.
Unless it says otherwise, each figure below is one run in that model.

    cargo run --release -p retune-sim --example drift -- scenarios/tuner/slow-pairs.toml --rates 0.066
    cargo test -p retune-sim --example drift -- --show-output

## Finding a slow link

| option | verdict |
|---|---|
| Time blocks of input, as before | A full link completes none, and blocks that come on credit are not timed. A link of 12 MB/s read as 35. |
| Time pings, or messages that are half received | Not built. A slow sender makes all its receivers look slow. |
| Blame whoever is waited for | Not built. It cannot tell a node's link from its reader's. It now only chooses whom to test. |
| **Fill the link with echoes from three neighbours, and read the byte counters** | Links of 2.5 and 15 MB/s read as 2.6 and 15.1. |

We first added both directions, to suit an idle link. Those two links then read as 4.35 and 24.5, and the second was never relieved.
Taking the busier direction, and believing the test at once, cut the p99 delay under the first from 2.5 s to 1.8.
The staged bug, a link of 110 kB/s under the search chain, went from a p99 of 15.9 s and rising to 1.3 s.

Tests at first ran on any link, and while the tuner was paused. In `a_plan_that_the_links_cannot_carry_does_not_hold_up_input`, acknowledgements then took 5 s.

## Leaving slow processors

`scenarios/tuner/slow-pairs.toml`. `quake` and `predictor` were written for this. `sonar` and `predictor` have heavy state. Each row includes those above it.

| p99 delay in s, at about 60% of the calm rate | sonar | predictor | quake | whiten |
|---|--:|--:|--:|--:|
| before | 2.95 | 16.9 | 0.84 | 0.54 |
| While output slips, believe a fall after three reports, and switch at once | 1.59 | 3.26 | 0.78 | 0.41 |
| The dealer tries nodes that are slow only as all are | 1.41 | 2.82 | 0.43 | 0.36 |
| **Slow owners give up their shards** | 1.13 | 1.70 | 0.43 | 0.36 |

| MB/s flat out, over the three slow phases | sonar | predictor | quake | whiten |
|---|--:|--:|--:|--:|
| the first plan, frozen | 53 | 22 | 241 | 174 |
| before | 71 | 23 | 199 | 142 |
| Believe a fall sooner | 74 | 28 | 217 | 156 |
| The dealer's trials | 74 | 27 | 253 | 184 |
| **Slow owners give up their shards** | 86 | 43 | 237 | 180 |

The last rows gave up on owners for a gain of 1.5. That made light state move too often (7 switches for `quake`, against 4), so the product asks for 2.
The dealer's row also includes a mend of the model, and the end of probation.

- **Deciding was the smaller part.** `predictor` was switched 0.6 s after the change, and then waited 10 s for its slow owners to reach the cut.
- **The dealer starved nodes that had recovered.** A node under 0.8 of a core gets no trial frames, since it measures its own speed. Under a quota that is every node, so costs that were timed while it was slow stood for ever. Slow is now relative to the others.
- **A spared node, not one that is down.** Marking it down would put its blocks in doubt, and copy them all. `Member::shrunk` already routed tasks round a live node.
- **A deadlock that was the model's own.** It handed bodies over by reference, so they counted against the sender's budget for as long as the receiver held them.

Replacing late savers, and dealing to full disks before hopeless nodes, were not measured by themselves.

## On real processes

The same scenario, in a debug build, two trials at a time on four cores. Other work took 54 to 74% of those cores, and the machine's load went from 20 to over 300. So these single runs are rough. Every output matched.

| | sonar | predictor |
|---|--:|--:|
| flat out in the calm phase, MB/s: with the tuner, and frozen | 133, 157 | 138, 169 |
| flat out over the slow phases, with the tuner | 151 | 166 |
| the same with the first plan frozen | 75 | 92 |
| p99 delay at 120 MB/s, s | 2.7 | 5.1 |
| p99 delay at 84 MB/s, under the heavier load, s | 6.2 | 2.9 |

**So the target of 2 s is met only in the model.** The worst gaps were 4.1 and 2.7 s, just after the first switch, while acknowledgements were late too. We did not separate the replay from the machine's load.
Flat out, `sonar` switched eight times, of which three were needed. The best frozen plan and the best plan for each phase were not searched for.
The next thing to try is to move state by mirrors, and to give up on owners only for a far larger gain.

With a link of 110 kB/s under the node with state, 201 of 200 outputs came in the 20 s that the test judges. But its shard was given up only once output had been behind for 4 s.

## Probation

It is deleted. It blamed a new plan while the old one was still finishing. Delivery now counts only from the cut on. A withdrawn plan gives way to the next best structure.
A plan that has taken over is still left for its predecessor if it delivers far below its forecast, since a busy cluster has no room to try it first.

## The frame is still chosen by a rule

We meant the cost model to choose it at `submit`. On six nodes it gives a fourfold frame +9% for `whiten`, where 19 and 43% were measured. It gives +16 to 18% for `fm`, `resample` and `voltages`, and −3% for the standard chain.
So it misses most of the cost that matters, and most of its large gains are for streams of small tokens, whose rate is not known at `submit` and whose delay would grow fourfold. The price of a frame must be measured first.

## Delay that passes for a slow link

Seed 44 of `output_flows_while_all_the_candidates_of_some_frames_are_full` trailed by 10.9 s. Its network often holds a message for over 200 ms, so link tests found one healthy link after another full.
The tuner gave up four nodes in 8 s, for links of 5 to 63 kB/s where 34 to 182 kB/s was "usual".

| change | worst delay |
|---|--:|
| none | 10.9 s |
| sources ask last the nodes whose writes have failed (a wrong guess) | 15.3 s |
| give up no node until the last plan has taken over | 12.6 s |
| give up no node until the last plan has run for 2 s | 13.9 s |
| give up no node | 6.8 s |

So no node is now given up for its link while the usual link seems to carry under 1 MB/s. That bound is a judgement, and not measured.
The link test still cannot tell delay from a full link, so the same could happen on a rough network that carries more.

## With the tuner paused, and slow reads

2027-01-09, for [C80](bugs/C80-one-slow-link-with-the-tuner.md). The figures are worst delays in the drift model, with the tuner off. The first three rows are of an attempt that was undone.

| option | result |
|---|---|
| Test links only once output lags by 0.8 s | 2.49 s under heavy state, where a death costs 0.34. So tests begin when output slips, as with the tuner on. |
| Test links below 0.6 of the forecast, as with the tuner on | Under a plan that overloads its links, acknowledgements took over 2 s in the model of scale. With 0.1, 0.25 and 0.4 they did not, and we took the middle one. |
| Give up slow processors only if they have state, as with the tuner on | 17.9 s and rising in a corner turn. |
| Make a new plan at once, as with the tuner on | It cured every case, but a hiccup changed a paused plan for good. |
| Mark the node down | Not built. Its blocks would all be copied, over the slow link too. |
| Only ever let stand-ins do its tasks | Not built. One node would have two shards for good, and the slow one no task by which to show its recovery. |
| **Stand-ins at once, and a plan without it after 6.5 s, as for a silent node** | At worst 1.83 s in 25 cases of slow links and processors, where a death costs 0.34. A crawl of 3 s makes no switch, and one of 15 s makes two. |
| The same, with no second's wait for a slow processor | It cut in just before an operator's drain, and 94 tasks were mirrored in a test that demands over 100. |

For a disk that reads slowly:

| option | verdict |
|---|---|
| Count it as failed | Not built. All its blocks would be copied, and a threshold that is safe for that leaves most slow disks in service. |
| Have askers hedge more | Not built. They cannot tell a slow disk from an overload, and the node's own tasks would still wait. |
| **The node fetches the block from its other holder** | The whole test of 1,200 frames takes 6 s, where they did not come in 40. It needs no new message. |

A read that verifies the node's own copy is never hedged. A read is slow beyond 40 ms and its bytes at 20 MB/s, which is a judgement.
