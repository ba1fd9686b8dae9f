# The failure detector, and whose word the controller takes

2027-01-04. Only nodes judge nodes, and a broken link counts against both its ends. A controller that hears many nodes
go quiet waits three times as long. A client's position counts only where input can exist, and one function proposes every plan.

## The problems

1. Two readers that reached the controller but no node got healthy nodes marked down, until two of six were left.
   Any two complaints were enough, and a client's counted like a node's.
2. With 1,000 processes on 20 cores, late heartbeats marked hundreds of nodes down, and the plans made without them added load.
   A node also hangs up on a controller that is 2 s late, and a node that had hung up was marked down after 0.5 s.
3. A new leader took "has not reconnected yet" for "silent", and committed a pending switch onto one node of twelve.
4. A consumer that started at token 10^9 put the next cut there, so `switch` and `drain` reported success and did nothing.
5. Three of the five callers that proposed plans did not check that the new plan fits in memory beside the old.

## Whose complaint counts

| option | outcome |
|---|---|
| Need more clients to agree | Not built: one credential can open any number of connections. |
| Count only nodes' complaints | Not built: two nodes that can dial nobody would do what the two readers did. |
| Count a broken link against both ends, and take out the node with most | Chosen. |

The first version still banned a healthy node in the simulator: both broken nodes had tried that one first, so all three
looked alike. A node whose links to fewer than half of the others are broken now gets one round of pings (10 s) first.

Without the clients' complaints, nodes have to find broken links themselves. We guessed that repair traffic would do that, but
in one simulated run nobody noticed a node that took no calls. So in a small cluster, too, each node pings the others every 10 s.

The price: a node that other nodes can reach, and no client can, stays up. Clients route round it by themselves.

## Self-doubt

When a tenth of the live nodes are quiet, and at least three, every node gets three timeouts in place of one (9 s, or 15 s with
1,000 nodes), nobody is banned, and no switch leaves a quiet node out. The doubt lasts one timeout longer than its cause.
The price is that after a real loss of many nodes, repair and the new plan start that much later. These numbers are a judgement:
they were tried in the simulator and in unit tests, and [later](overload.md) proved not to be enough for 1,000 overloaded processes.

## Positions

Refusing a consumer that starts in the future would forbid something useful, and would not stop one that lies. Clamping its position
to the input would put every cut at the far end of a backlog. So it is served, but has no bearing on cuts and rates until the
*frontier* reaches it: the newest stored input, plus a second and 16 frames. A source's next frame is clamped to the frontier.
A consumer can still claim any place within a backlog, so a plan without state retires after 9 s even if nobody has passed its cut.

## Memory

`Controller::propose` makes the checks itself. If a plan does not fit on the nodes that are ready, the switch waits 20 s for the rest and is
then dropped. After the loss of a node there must be a new plan: a leaner one if the tuner is on, or else one that starts when the old one has finished.

The tests tell the controller of less memory than the nodes have. With really so little, a few kilobytes for these small programs,
4 of 45 runs made almost no progress under plans that the compiler had accepted. That has not been traced.

## A lost rack

2027-01-08. A rack of a tenth of the nodes raised self-doubt, so it was marked down after 9 s in place of 3. A new leader added its 5 s for first heartbeats to the 6 s of grace, after its election.
Now the host with the most suspects gets no grace if all its nodes are quiet, it has at most half of the nodes, and it would raise no doubt if it counted as one node.
In the detector's tests, 40 of 200 nodes are marked down within 3.1 s of their last heartbeats, or 5.1 s into a new term. Two racks, or a part of one, still raise a doubt.
Counting hosts in place of nodes throughout was weighed. It would lose the doubt where many processes share one overloaded machine.
