# Where an output meets its heir

At 572a65b0 a handover could leave a gap (B511) or an overlap (A472), and a reader could pass the end (A516, A414). See [the bugs](bugs/README.md).

## An end is two numbers

[handover.rs](../crates/graph/src/handover.rs) gives an output every token whose turn is before the heir's first. `replace`, `remove`, the fence and the check of the nodes' input all use that.

| option | verdict |
|---|---|
| Keep ends as positions, and count from `--at` itself | This was the suggested cure for A472. It fails: token 4,096 of that output needs a flag that lies before position 4,352, and the same firing writes 255 more. No position has 4,097 tokens before it. |
| Refuse a start within a firing | Most times of day lie within some firing. |
| A new kind of removal with counts | Every reader of the log of amendments matches on removals. |
| An amendment that follows the removal, and only lowers counts | Chosen. It changes no stage and no snapshot, and is written only where it is needed. |

An output that a delay has put ahead of its turn keeps all that can be computed before the position. Those tokens hold real samples, and the heir begins with initial ones.
If the heir reads several streams behind the output, the nearest on each way counts, and of those the earliest.

## News of an end travels with the input

[The fence](fenced-ends.md) reaches only live nodes. But the leader also needs a poll that accounts for every final block, so any input beyond the end has a holder that knows of the fence.

| option | verdict |
|---|---|
| Refuse requests from a view that is older than the last end | Every standing request would have to be made again at each `replace`. And a source that missed the news can write to the stale node directly. |
| End no sooner than the horizon while a node is down | `replace` would need ten seconds' notice for as long as any machine is dead, and hours with fixed tables. |
| Have a receipt demand the newer view, as one does for a new roster | Blocks would wait to be acknowledged at each end. |
| Each receipt and answer names the view with the last end, and only output waits for that | Chosen. Input and other work go on. It also covers a reader that holds answers from beyond a gap, since the gap's answer brings the news. |
