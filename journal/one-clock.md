# One clock for a run and its guests

A guest's firings count from zero, and tracking took its time from them: see [A60](bugs/README.md). These options were weighed. Only the last was built.

| option | why not |
|---|---|
| The client shifts the epochs of a guest's table | Tables are staged before the controller chooses the start. Every later `set` would need the shift too, and a history would hold other bytes than the user's. |
| A guest's firings count on from the host's | State, initial tokens, long folds and `firing()` all rely on zero. |
| A new variant of `Amendment` for guests with the run's clock | Each match on `Amendment::Add` that forgot it would silently pass over a guest. |
| **The stage is told its start, and the guest's program is marked** | Chosen. |

The mark is the setting `@clock`, which no parameter can be called, as with `@frame`. The controller adds it from cluster version 30 on.
A stored guest lacks it, and so keeps its bits. Before version 30 a node of the older release would compute other bits, so a guest that needs the clock is refused.
The client checks that too, since the leader may be of the older release.
