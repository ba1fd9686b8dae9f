# Slow best-effort guests

2027-01-08. A best-effort guest gets only idle cores. If it has state, and a snapshot waits for that state while the host needs the room, it is evicted.

## The problem

Best effort was a mark on subscriptions alone. Once any stage has state, the floor rises only to a snapshot of all state. So a slow guest that ended in `accumulate`
held its host's ingress at 0 B/s, and `status` blamed the host's reader, which had confirmed everything.

The same cause had three more effects. Old versions of the host's tables could not expire, so updates were refused. The host's own state would have been replayed from an ever older
snapshot after a failure. And a guest's short tasks started in order of position, so a guest that overloaded the nodes slowed its host even with no state.

## Options

They were weighed on paper.

| | against it |
|---|---|
| Start the guest afresh at the snapshot | Its tokens count from zero, so it would need new names. That is a new guest, and one that is too slow would use up the run's room for guests. |
| Leave best-effort state out of snapshots | Any lost node would end a guest that keeps up. |
| A floor of its own for each guest | Every name of a snapshot and every task's bounds would change, and the guest must still be ended when its input goes. |
| **End it just before the snapshot that waits for it** | It may take half of the disks' room first. |

An eviction is a removal, which the protocol already had for faults. It is a variant of its own, so that a reader who comes later, under another leader, learns the cause.

## Who is to blame

The controller could compare how far each chain has got, but it cannot tell a slow chain from one that nobody has asked. The savers know exactly what they lack. Each now reports
the stages whose carry it awaits, and for how long. The controller acts only if both savers wait, and only for best-effort stages. It keeps no state for this, so a change of leader loses nothing.
`status` names the stage from the same report.

Best effort follows from the subscriptions, and is not stored with the guest. A stage that an ordinary guest reads is relied on, whoever brought it.

## Processor time

A fixed share, such as the quarter that replay gets, would keep a light guest alive through its host's backlog. But a host at 90% load would then fall behind for good,
with the guest in step beside it and never evicted. So such tasks queue behind all others but watchers'. Among them the shortest goes first, or one slow guest would starve the rest.

## What shows it

In `slow_guests.rs`, four nodes get a frame every 100 ms, on disks for about 60 frames each. Guests take 0.5, 3 or 40 s a frame. The observer demands that no output of the host is 2 s late.
The limits of one second, half the room and one minute are a judgement, and were not tuned.

## Not done

- A guest is not evicted once the stream has ended, since it then holds nobody up. Its readers get the rest at its own pace.
- The minute counts for each snapshot, so a guest can trail by more than that before it is evicted.
- Its tasks still get a lane's share of memory, and their inputs cross links at the usual urgency.
