# The switch

Its forecast and its trial are **superseded** by [the guard](guard.md).

2027-01-04. Consumers hold nothing back. The old plan serves a reader until the new one answers it, and stays for as
long as any reader depends on it. Live output never waits for a replay. A switch is judged by stall, slip and least rate.

## The problem

[The first design](switch-cushion.md) kept the 500 ms promise by holding outputs back and doling them out. Runs that
"kept" it delivered 1% of the due rate for half a second. A stall is now timed from when each output could first be
handed over, so no ramp or cushion can shorten it, and both are deleted. Slip and least rate close the remaining
loopholes ([definitions](../docs/guarantees.md)). That left every real cause in the open.

## When the new plan is late

It may have state to take over, or simply take longer over a unit. Nothing that a consumer does with finished outputs
helps then. Somebody has to make the missing ones, and only the old plan can.

| option | cost | verdict |
|---|---|---|
| Run both plans until the new one has caught up | 140% of capacity at 70% load, in every switch | not built |
| Ask the old plan for each output that is 100 ms late | the same for ever, if the new plan is lastingly slower to answer | not built |
| Ask the old plan for one batch at a time, with a pause after each | nothing in a punctual switch | **chosen** (`consumer/fallback.rs`) |

With pauses, the old plan delivers a little less than the due rate. Delay therefore rises until the new plan wins the
race, which is a ramp made of work instead of waiting. The old plan's tasks beyond the cut go ahead of the new plan's
only if they are short. A whole frame on one core would delay the new plan by more than it could gain.

## When the old plan may go

`controller/retirement.rs` keeps a plan while a reader depends on it. Two things are new.

- A reader depends on it until it needs nothing that a stage with state wrote before the cut. Round a loop with a
  delay of 2.7 s, that is 2.7 s after the cut. The old rule gave it 2 s, and then every stage began again from the snapshot.
- Plans need not go in order. A reader that trails by a minute keeps the oldest, and those between it and the newest
  go as soon as the punctual readers have left them. So switches every 2 s do not queue behind it.

While it keeps that plan, the tuner makes no switch and a drain does not finish.

## The causes that were left

Each was found in a trace of the simulator, except that the slice was reproduced and the last row seen with real processes.

| what we saw | cause | cure |
|---|---|---|
| 2 s at a cut, for a stage with a long history | the new plan's tasks before the cut counted as replay | a task inherits the urgency of the node that asks for it |
| the old plan's last frames begun three times | a holder's bid counted the new plan's younger tasks, so the other took over | a bid counts only what is ahead of the task |
| work in flight thrown away | the cut went by the newest *answer*, a frame's time behind the newest task | the cut allows for a unit on every node |
| the old plan's last outputs late | the new plan's tasks before the cut were older, and went first | they rank as if they began at the cut |
| 1 s under overload, with no switch | the floor entered the oldest task, which redefined it, and it began again | a task that has its input stays |
| 0.7 s beside a trailing reader, in little memory | a new plan waited for memory behind the old plan's replay | it waits only for live work |
| 0.8 s for a reader that is ahead of another | strictly oldest first | a quarter of a core goes to the lane that was passed over longest |
| 20 s for a reader of a slice, beside a slow shard | the guard went by the fastest shard's answer | it goes by what has come in order |
| gaps of 0.55 s after a switch at the very start | long units were accepted before any rate was known | such a switch waits up to 2.5 s for input |
| two holders passing the first tasks to and fro | each had never timed one, or left out what it was running | both assume no better than the bid |
| a node 2% over its memory | tasks that waited for admission held carry that nobody counted | it is counted, and each lane keeps only its oldest task's |
| 1.5 s at the end of a stream, beside a replay | see below | a chain's newest carry is kept until the next exists |

The cause of the last is inferred. The end of the input redefines the last tasks. Each
had taken its carry, which made that the first thing for the cache to drop.

## Plans that must not be chosen

A plan is refused, unless forced, if its forecast is under 90% of the load. If the present plan is at its limit
too, half of that plan's rate is enough. At 80% the simulator let through a plan that could carry less than half
the load, since the forecast for a structure that has never run was that far out.

A bare `retune switch` takes the best plan that moves a quarter of the work. Units of more than a frame are never
chosen, and are cut to a frame in a given plan, if they take over 350 ms to fill or 500 ms to compute.

## Wrong guesses

- Inheritance first only *raised* urgency. A node with slightly old marks then took a snapshot's request for live work,
  and the whole chain behind it inherited that. A node's request now says which it is.
- A request to the new plan that the old one had half answered reached below the floor, and was never answered. It is
  now made again for the rest.
- Turns for passed-over lanes at all times made overload worse. They are now given only while a reader is catching up.
- Refusals went by the rate of ingress, and on a crowded machine turned down sound plans during bursts. They now go by
  the lesser of ingress and delivery. `retune bench` forces its switches unless they are `refusable`.
- The simulator metered a task only when it ended, so bids never fell and holders took over tasks that were nearly done.

## Figures

In the simulator (`cargo test -p retune-sim switches::`), the worst of all seeds:

| case | switches | stall, ms | slip, ms | least rate |
|---|--:|--:|--:|--:|
| feedback, a switch every 2 s, a reader 10 s behind | 168 | 67 | 42 | 87% |
| the same, a minute behind | 117 | 58 | 61 | 82% |
| the same, 10 s behind, in little memory | 336 | 119 | 59 | 86% |
| overlapping table updates | 84 | 146 | 72 | 75% |
| a slice beside a node at a tenth of its speed; both readers count | 12 | 320 | 65 | 30% |
| to and from a plan that takes 650 ms over a frame | 32 | 450 | 203 | **32%** |
| overload, with random plans | 64 | 465 | | |

With real processes, on a quiet 32-core EPYC with AVX2 only, data folders in memory, one short run each.
These are from ab0e643, before the newest carry was kept. Median and worst:

| case | MB/s | switches | stall, ms | slip, ms | least rate |
|---|--:|--:|--:|--:|--:|
| `twenty`, near the corner turn's limit | 700 | 10 | 241, **508** | 215, 355 | 67%, **29%** |
| the same, in stretches with no switch | 700 | | 355 | 167 | 67% |
| `twenty`, overloaded | 1,100 | 10 | **546, 698** | | 38%, 24% |
| `with-updates`, overloaded | 1,100 | 5 | 371, **670** | | 31%, 25% |
| the same, in a stretch with no switch | 1,100 | | 677 | | 55% |
| `trailing`: two switches | 100 | 2 | 148 | 123 | 84% |
| the two whose time included the end of the stream | 100 | 2 | **1,515** | 1,470 | 0% |

On a crowded machine, a punctual reader's longest gap through eight switches of a feedback program was 0.26 s while
another trailed by 8 s. It had been 1.3 to 6.5 s.

## Not shown, or not kept

- **Under overload the promise is not kept where one core takes 600 ms or more over a frame.** A dealt plan then has
  such gaps with no switch near. Only shorter units cure that, such as both holders sharing one task's channels.
- A step of 650 ms in delay costs more than half the rate for one second, however it is bridged.

The figures above come from before the runs at full size. [Those found more causes](switch-stalls.md), among them the true one of the stall at the end of a stream.
