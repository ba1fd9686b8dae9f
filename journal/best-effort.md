# Best-effort subscriptions

2027-01-04. A best-effort subscription keeps its position in the view like any other, but the floor does not wait for it.
Its consumer skips what is gone and reports the gap. While connected, it is lent a little of the room that the run can spare.

## The problem

One subscriber that went away filled the disks and stopped the whole array. A `feed` that was held up by it said nothing unless it ran on a
terminal. The dashboard's viewer already held nothing back, but it has no name and no position, so it cannot say what it missed while it was away.

## Options

| | against it |
|---|---|
| Evict any subscription when the disks are nearly full | breaks promise 2 for somebody who never asked for that, and leaves no room for an outage |
| The floor ignores best-effort subscriptions altogether | the floor follows the fastest confirmations, so a healthy guest that is a moment slower would lose outputs all the time |
| **The floor ignores them beyond a bounded grace** | a stalled guest keeps some input on disk for as long as it is connected |

The grace is two request windows, which is five seconds or more, and at most a quarter of the room beyond what the floor needs in order to rise. So it can
never block ingress, even on the smallest disks. In the simulator a guest that keeps up misses nothing in calm runs, and one that stops reading is overtaken.
The options were weighed on paper.

## Who reports the gap

The controller could move the subscription forward and say so, but the floor may rise again before the first answer. Instead it hands back the position as it was,
even below the floor, and the consumer skips by the rule that viewers use. Every gap is then the difference between two token numbers in one process.

Files are refused. Zeros in place of missed tokens would look like data to whoever does not read the provenance.
