# Limits on callers

2027-01-04. Every field, message, queue and count has a limit, and each right has its own share of every process.
Each section of the view has a budget in bytes, and the budgets add up to less than etcd takes in one commit.
The limits are in `crates/rights/src/limits.rs`, and [security.md](../docs/security.md#limits) lists them.

## The problem

Three tests on real processes showed that the weakest credentials could stop a cluster:

- A reader subscribed under a name of megabytes. The view outgrew the control store, and no commit succeeded again.
- A watcher announced a message of 1 GiB and sent 4 KiB a second. That reserved the whole intake, and ingress halted.
- A watcher sent requests of 1 MB that could never be answered, and the node kept them beyond its `--memory`.

Reading the code showed more of the same family. A client could leave 2 GiB of answers unread on each link, take every
connection, or fill the one queue that heartbeats also use. A source could fence every future incarnation of itself
with one message, store blocks that nothing would ever free, or put off every new placement.

## Choices

These were decided by argument. The alternatives were not built, and the cost to throughput has not been measured.

| question | chosen | left, and why |
|---|---|---|
| Who shares a pool? | the callers with one right | One pool with a cap for each link: enough links still fill it. |
| A slow message holds memory | move it to a slow lane, and cut it off only if that is full and it would need over 30 s | A least rate for all: an overloaded node would cut off honest sources, which then send everything again. Charging only for the bytes that have come: half-arrived messages can deadlock. |
| A client does not read | the node puts its requests off, and serves them as it catches up | Closing the link at a limit: an honest reader behind a backlog would ask again, overflow again, and never advance. |
| Too many standing requests | close the greediest link; consumers work out their share from the view | Dropping the newest: the asker is never told, and waits. |
| Too many requests at the controller | close the link | A refusal: it would have to be recorded, or a late copy could act after it. |
| The view's size | a budget for each section, in bytes | Counts alone: the worst case for each record would allow only some dozens of sources. One total: readers could keep nodes from joining. Commits split over several transactions would lift the ceiling, and are the way on if a budget proves tight. |

The largest plan for the standard chain on 1,000 nodes (unfused) takes 68 KB of its 100 KiB.

## How we know

The simulator has rogues: clients with one right that send huge fields, crowd the view, park requests, read nothing, or
claim to be far ahead. A tenth of the seeds with faults have one. Seven defences were switched off one at a time, and
the rogues' tests failed each time: in 12 of 12 seeds for six, and 11 of 12 for unread answers.

`cargo xtask fuzz` has three targets. They ran on a crowded machine, with overflow checks and without sanitizers.

| target | cores, time | inputs | edges reached | failures |
|---|---|--:|--:|--:|
| `wire` | 1, 240 s | 19.9 million | 5,753 | 0 |
| `handlers` | 4, 250 s and 184 s | 2.1 million | 35,906 | 0 |
| `cluster` | 3, 205 s; 4, 124 s | 11,000 | 36,238 | 0 |

Edges count libraries, and the simulated run that makes the starting state. In the functions of `protocol` alone,
`handlers` reached 34% of the controller's edges (25% with one input), 35% of the node's (29%) and 76% of the checks
on fields (47%). Those totals include the paths of panics, which no input should reach. It was still finding new
edges when it stopped, so longer runs are worthwhile.

The first target for the handlers ran a whole simulation for each input, at about 15 inputs a second on a core. It was
kept as `cluster`, because it alone checks that a watcher cannot break any promise. `handlers` is a hundred times quicker.

## What is left

- Callers with one right can crowd each other out, and a right can still be misused for what it allows.
- Members are trusted: their unread answers are bounded only by 2 GiB for each link.
- One message of `feed` may be half of a node's memory, and is not taken out of the room for tasks. All else that clients hold is
  ([D3](bugs/D3-pinned-buffers.md)).
