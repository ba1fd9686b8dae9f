# An old disk under etcd

2027-01-04. When `retune up` starts a member of etcd whose log is behind, the member rejoins as a learner.
The member with the oldest log is found by reading the write-ahead logs.
For an etcd that others start, `retune status` names a member that is down, and `retune rejoin` takes the same steps.

## The problem

A member whose disk was put back from a copy has forgotten entries and votes that it acknowledged. If the leader is still the same, the member
panics at the first heartbeat and stays down. If the leader has changed, it starts without a word, and may help to elect a member that lacks a commit.
`up` handled only an empty folder.

## Options

These were reasoned about, and only the last was built.

| option | why not |
|---|---|
| Start it, and have it rejoin if it panics | It does not panic after a change of leader, and votes before it has caught up |
| Keep a counter of starts inside its folder and outside | A copy made during the same life has the same counter |
| Ask the leader how much the member had acknowledged | etcd does not say |
| **Treat every member that is behind as suspect** | Chosen |

After a power cut all three are down, and there is no majority to remove anybody. etcd answers no client until it has one, so we read the last term and index from
each write-ahead log. The two newest hold every commit if only one disk has gone back. They start as they are, and the third rejoins unless its log is as new.

## What it costs

- etcd allows a new member only once the voters have been in touch for 5 s, so `up` can take that much longer. Nodes and controllers start meanwhile.
- While one member is paused or cut off, a second that is restarted waits for it, where it used to restore the majority at once. Its disk may be old, so that is the price of the promise.
- We depend on the format of etcd's log. A log that cannot be read counts as empty.

A marker file beside the member's folder lets the next `up` finish a rejoin that was cut short. The old data is only moved, and is deleted after the promotion.
