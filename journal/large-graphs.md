# Large graphs and spread loops

2027-01-04, and 2027-01-05. Checking and planning take time in proportion to the stages, near enough.
All planning and tuning runs on other threads, as errands of the controller, and the view holds the program compressed.
A heavy feedback loop with slack is cut into a balanced pipeline, with a span to suit its delay.

## Planning

A pipeline of 1,000 stages took 21 s to plan, on the controller's only thread. No one thing was to blame.

| what was quadratic or worse | now |
|---|---|
| Finding a stream's readers by visiting every stage | Each stream lists them. |
| Ancestors, by a search from every stage | Strongly connected components, and a bit set for each. |
| Fusion copied and searched the whole graph for each merge | A union-find whose groups keep summaries. The search for a cycle goes from both ends. |
| The cost model worked out the same fronts for every piece | They are kept. |
| Each span fused the graph again, and each layout placed the same choices again | A `Search` remembers both. |
| Plans of a thousand pieces were costed, though they never win | Beyond 128 pieces, only if asked for by name. |

`cargo run --release -p retune-compiler --example many_stages -- 1000 10000`, in processor time on a crowded machine, for eight nodes:

| shape | 1,000 stages: check | plan | 10,000 stages: check | plan |
|---|--:|--:|--:|--:|
| pipeline | 11 ms | 87 ms | 0.18 s | 1.7 s |
| every other stage with state | 8 ms | 142 ms | 0.15 s | 3.8 s |
| mesh | 6 ms | 61 ms | 0.16 s | 1.7 s |
| many small loops | 13 ms | 44 ms | 2.4 s | 1.3 s |

Two more quadratic steps were found later: ordering the stages of many small loops, and finding running totals. Checking 10,000 stages of small loops now takes 0.25 s.
On 18 cores of a machine whose other cores were busy, three plans of 1,000 stages took 62 to 94 ms for the pipeline, and 112 to 128 ms with state.
On the busy cores they took up to 139 and 220 ms.

A wrong guess: that a search from both ends always stops at once. It did along a stream, but not against one, where no path can exist anyway.
With it, 10,000 stages with state took 17 s and more.

## Large programs on a cluster

A commit to etcd takes 1.5 MiB, and the program's share of that was 96 KiB, or about 2,000 stages.

| option | why, or why not |
|---|---|
| Store the text on nodes, like a table | No limit. But a new leader, and every client, would need nodes before it could read its own view. |
| Commit the text ahead, by itself | 1.5 MiB. But 1,000 nodes are each sent all of it, and a submission would have two steps to recover from. |
| **Compress it, and lend it the room of three plans** | 384 KiB. The program is written once, when no plan is in force yet, so the largest commit is no larger. |

The controller compresses it, in the errand that checks it. A caller therefore cannot send a small stream that unpacks to a large one. A submission has at
most 1.5 MiB, and eight may wait.

## Off the controller's thread

The controller is a state machine without threads, so slow work leaves it as an effect, an *errand*, and returns as an event. The simulator finishes
errands after a random delay, now and then of over half a second.

- **Planning** works on a `Planner`, which is a copy of the view, the nodes' speeds and the readers' positions. It makes the plan and does every check, and
  only its result can be proposed. That is dropped if another plan was proposed meanwhile, or if more nodes have been lost. Nodes that have joined meanwhile wait
  for the next plan, or none would be made while a large cluster starts.
- **The tuner** is copied, decides elsewhere, and replaces the original when it returns, after hearing the reports that it missed. If the plan or the nodes
  have changed meanwhile, or the operator has acted, the copy is dropped.

One errand runs at a time for each of three purposes: requests, changes of membership, and tuning. So an operator's search does not delay the answer to a failure.

At first an errand only filled the memory of a search, and the controller walked through it with its own checks. That avoided the copy, but left on its thread the
checking of a program, the placing of a plan after a failure, and the cost model for each check. For 10,000 stages those take from 0.2 to several seconds.

A new leader still builds the graph before it answers, and every node and client builds it once on the thread that talks to the controller.

`bench/graphs/large.py` runs 10,000 stages (665 KiB) on four local nodes, while another client keeps asking for the status. These are single runs of a development build, on those 18
cores and on the busy ones. The output was exact, and only the killed node was marked down.

| phase | took | slowest status | on the busy cores |
|---|--:|--:|--:|
| submit, and feed | 6.2 s | 304 ms | 1,274 ms |
| switch, and feed | 4.1 s | 6 ms | 81 ms |
| lose a node, until the new plan | 7.4 s | 7 ms | 68 ms |

We think that the slowest status is the asking client building the graph, but have not shown it.

## Loops

A loop used to be cut into one piece for each stage, at a span of at least a sixteenth of a frame. A frame of small tokens is far longer than
hundreds of tokens of slack, so such a loop was never cut. Now it is cut into runs of equal weight, one for each node. The span is halved until the slack
holds three units for each piece, or failing that two or one, and only for as long as a unit is still mostly arithmetic.

`bench/graphs/loop.sh` has 16 heavy stages and a delay of 512, which gives eight pieces with a span of 16. The machine had 75 to 400 runnable threads on 32 cores,
so the nodes did not have a core each. One thread's time on the clock flatters us for the same reason, and its processor time does the opposite.

| one thread: clock | processor | eight nodes: clock | speed-up by clock | by processor time |
|--:|--:|--:|--:|--:|
| 28.5 s | 20.3 s | 4.62 s | 6.2 | 4.4 |
| 28.5 s | 20.0 s | 4.22 s | 6.7 | 4.7 |
| 20.7 s | 20.0 s | 3.52 s | 5.9 | 5.7 |
| 22.6 s | 20.2 s | 4.36 s | 5.2 | 4.6 |
| 27.9 s | 20.3 s | 4.23 s | 6.6 | 4.8 |
| 22.3 s | 19.9 s | 3.93 s | 5.7 | 5.0 |

With nine cores to itself, the same took 19.9 to 20.1 s on one thread and 2.91 to 3.07 s on eight nodes, which is **6.5 to 6.9 times**. That is three pairs with
AVX-512 and three with AVX2.

With a tenth of the work for each token (`-D turns=40`) it was only 2.4 to 3.1 times by processor time, since a unit then takes half a millisecond. A loop
of one heavy stage is not spread at all, unless it has an independent axis.
