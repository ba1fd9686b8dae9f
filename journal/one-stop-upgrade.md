# An upgrade with one stop

2027-01-10. This release speaks only cluster version 31. A loaded cluster of c374c22e was upgraded with a gap of 0.6 to 2.0 s in its output, and every output was exact.

## The problem

To share a cluster with d8f0b98b, c374c22e tested for version 30 in 26 places, wrote two forms of a slice's record, and refused four kinds of program until an upgrade was finished.
Two open bugs, E26 and F56, existed only there. The next changes to blocks and switches would each have had to keep the old path beside the new one.
And a controller refused any store whose version it did not speak, so a stopped cluster of d8f0b98b could not have been opened by a release that had dropped version 29.

## Who raises the version

These were weighed on paper, and only the first was built.

| option | for | against |
|---|---|---|
| The first new leader, in the first commit of its term | No step can be forgotten. A leader shows no view before that commit, so no other new process ever sees an old version, and none needs a branch for it. | It cannot be undone, and happens as soon as a new controller is elected. |
| A command, such as `upgrade --finish` | The operator chooses the moment. | The cluster must either run at the old version until then, which keeps the branches, or the command must write to a store that has no leader. |
| The leader, once a new node has called | A controller that is started too early could not raise it. | It must not campaign until then, or it keeps the old standbys from leading. That is a second roll call in both kinds of store. |

One meaning had changed between 29 and 30. Before 30, all output was held while nobody subscribed. The raise gives such outputs a `first-reader`, as `--finish` did.

## A new controller beside an old cluster

An operator who follows the rolling steps from habit restarts a standby first. To the old processes, a new leader is a partition from the controller: greetings with no version in common are refused, and the store's compare-and-swap fences the old leader.
So no answer can be wrong, but there is no way back. A standby already reads the store every 2 s. If it sees two different commits at an older version, an old leader is at work, and it exits and says so.
A new leader cannot be mistaken for one, since its first commit raises the version. The guard misses an idle cluster, and a controller that is elected in its first 4 s, as one that systemd keeps restarting may be.

`one_stop.py --careless` stages both: two new standbys exited, and then a new controller took over from a killed leader, and led for 10 s beside the old nodes and clients. After the upgrade the output was exact, and its longest gap was 2.9 s. That was one run.

## How long the stream stops

`checks/upgrade/one_stop.py`, from the released c374c22e to a development build, on four cores of a machine whose load was 60 to 170. Four nodes took 25 MB/s from two feeds, and kept 20 s of it.

| store | longest gap in the reader's file | of which `up` took |
|---|---|---|
| etcd | 1.6, 2.0 and 2.0 s | 1.0, 1.6 and 1.6 s |
| embedded | 0.6 and 0.6 s | 0.4 and 0.4 s |

The blocks were probably still in the page cache. Nothing was measured on several machines.

## Gateways

The first draft of the steps stopped the gateways first, so that they could hand over their last samples. Then nobody hears the array during the whole stop.
An old gateway that is left running keeps what it hears. One SIGTERM does not end it, since it waits for a cluster that it can no longer reach, but a second has it salvage all that it holds.
In three runs at 1.6 MB/s, the stream lacked 1.5 to 1.9 s of samples, and `dump --salvage` only 0.27 to 0.45 s, which was the gateway's own restart. So the steps replace gateways last.
In a fourth, beside eight tests on the same cores, they lacked 3.5 and 1.35 s. That is a second more than the restart, and the cause was not traced. No sample was wrong in any run, nor any flag in the three where flags were checked.

## What went wrong

With the raise, the simulator's old release became version 30, which takes detours to the leader. Seven seeds of twelve then finished an upgrade beside an old client.
The product was right: a real client's `Hello` passes through its carrier. The simulator had made one up for whoever dialled, which was the carrier. Its callers now send their own.
