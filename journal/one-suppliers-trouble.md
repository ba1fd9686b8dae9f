# One supplier's trouble

## The problem

A rescue hands a slice to another supplier. If the slice itself is the trouble, that supplier ended too, and then the next ([C459](bugs/C459-a-refusal-ends-every-supplier.md), [C521](bugs/C521-more-slices-than-a-report-holds.md)).
And a supplier that was heard but sent nothing was never rescued ([C506](bugs/C506-a-blocked-supplier.md)).

## When a supplier ends

A longer list of errors that pass would mend lost input alone. A ring buffer that no longer has a rescued slice's position would still end every supplier in turn. So there are two rules.
An error that will pass ends nobody. Any other ends only its slice, and is raised only if the supplier has no other. A broken machine fails in all its slices, and so still raises at once.

We thought of raising only for a slice of which something had been sent. But a position at which every supplier fails lies a little beyond where each takes the slice up, so each would have sent something.

The price is that a mistake in `samples` for one slice is logged over and over, where it was raised once.

## When a slice has stalled

| option | why not |
|---|---|
| Drop the bound on a late slice's new supplier once it is very late. | Lateness counts against the median, so it fails if most slices are blocked. It also needs a taker that is punctual and fit. |
| Hand over at an edge, with no fence. | We built this first. But Python flushes a frame that has waited a second, and a blocked supplier can then never finish that frame. The fence would follow 5 s later. |
| Fence any slice that stands still behind another. | When all nodes pause, slices stop a frame or two apart, and most would be fenced. |

So a source that says it has nothing to store is compared with the foremost slice, since it cannot be waiting for the cluster. One that has blocks on their way is compared with the median, and only while that moves or is at the limit.

The first version sent stalled slices to other blocked suppliers, which had the least load. In the model, three blocked hosts of four took two rounds and 15 s. A supplier with which a slice is stalling, or lately has, is now the last choice.
The 5 s double with each supplier that is tried in vain. Otherwise a slice whose digitiser is dead would move for ever, and never be filled.

An input whose slices all stop at one token is the twin of a telescope that has paused, and nothing moves.
