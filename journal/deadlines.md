# Deadlines of requests

## The problem

A request's handler returned `Ok(None)` for "not yet", and the controller tried it again with every tick. Many such places had no timer ([C81](bugs/C81-add-replace-and-set-are-neither.md)).

## Options

Only the last was built. The others were rejected on reading the code.

- **One limit on a request's age.** A drain of terabytes, or the twentieth `add` of a queue, rightly takes longer than any limit that suits `set`.
- **A clock that starts again when the reason changes.** A switch that is planned, proposed and dropped changes its reason for ever.
- **A sum of the time for each cause, which only progress clears.** There are few causes, so a request without progress ends.

Progress is a number whose changes must lead to an end. For a queue it is the count of others' changes. For a drain it is the readers' distance to the last cut, and then the nodes' count of blocks.
`single_copies` will not do there, as it leaves out a block whose partner is draining. Nodes report no part of a table, so an upload gets time by its size.
That alone refused a `set` of 4 MB at 60 kB/s, as an independent test found. So the client also tells the leader while its upload advances.

The shorter timers of `forget`, of the inventory poll and of plans that would stall were kept, since each ends in a more exact refusal.

Sources and readers have no deadline, because they promise to wait out any outage. A new leader starts the sums anew.

With the limits taken out, 21 of the 48 seeds of [the simulator's test](../crates/sim/tests/main/deadlines.rs) failed.
