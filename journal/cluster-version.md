# One committed cluster version

2027-01-08. Two real builds that differ in the receipt for a block shared a cluster under the main job. Every process was replaced, every output was exact, nothing was refused,
and the longest stalls of two runs were 0.78 and 0.93 s.

## The problem

Greetings had to carry equal versions, so any change to a message needed a restart of every process. Digitisers do not wait for that.

## The design

As in etcd, the control store holds one version. A release reads its own forms and those of the release before, and writes only what that version allows. No link translates anything.
The options below were weighed on paper, and only the chosen ones were built.

| question | chosen | left, and why |
|---|---|---|
| Who refuses an old process? | The leader, after the `Hello` that begins each link. Greetings only need ranges that overlap. | A greeting that carries the committed version. It comes before TLS, so a stranger on a dead controller's port could make nodes exit. The simulator has no greetings either. |
| How does the leader know of standbys? | Each already has a link to it, for the client that fills absent sources. | Registration in etcd, which would need leases to tell a dead standby from a live one. |
| Who sends `Hello`? | The shell. | The state machines, which know no process id. One more message would also have changed the draws of every seed in the simulator. |
| What of a process that is away? | A node, open source or holding reader that is away blocks `--finish`. | Remembering callers for some seconds. An old gateway that is cut off from the leader goes on writing for as long as it likes, and refusing it loses samples. |
| Can old processes skip unknown fields? | No. A change is a new variant. | A tagged encoding. Nodes relay views by encoding them again, so an old node would strip the new field. |

This release speaks only version 29, since no earlier one had the mechanism. So the product has no gate on a version yet. The only one is in the edits that make the second build.

## Two builds

`checks/upgrade/rolling.py --rate 750MB/s --hold 170`, on 32 cores with nothing else running, with the main job's slowdowns and pauses, data on disk, and three controllers on etcd.
Flat out, that job delivered 1.37 to 1.53 GB/s in six runs of 20 s, with a build from an hour before.

| | run 1 | run 2 |
|---|---|---|
| from the first restart until `--finish` | 50 s | 35 s |
| outputs that were exact | 4,022 of 4,022 | 4,022 of 4,022 |
| refused | nothing | nothing |
| longest stall | 0.78 s | 0.93 s |
| the same as a gap, with the natural spacing of 0.09 s | 0.86 s | 1.01 s |
| longest gap after the upgrade | 0.81 s | 0.60 s |
| p99 delay | 1.16 s | 1.04 s |
| slowest acknowledgement | 0.49 s | 0.42 s |

The goal was no gap over 1 s, so run 2 meets it only as a stall. Both longest gaps came while nodes were being drained and replaced. Nodes also pause for up to 3 s in this job,
and it was not found out how much of each gap was due to that. There were no other runs at this size. Gateways were not part of them.

## In the simulator

Processes of one build claim to be of two releases, under cuts, failed commits and power cuts. Two bugs were planted in one build, and each broke its own test:
finishing without those who are away in 12 seeds of 12, and keeping the links of old processes in 6 of 6.

## Golden bytes

Samples written by hand would miss whatever their author forgot. A schema from `serde-reflection` goes by the names of types, and `Section<T>` has one name for all its forms, so it was not tried.
The test searches instead: it changes one byte of a message, fills the rest with zeros, and keeps the result if its JSON shows a new field or variant. That finds about 2,600 samples in 6 s.
The first version tried 126 values for every length as well as for every tag, and took 104 s. It also missed an option inside a list, which the test's own test showed.

It does not see a change of meaning, or a form that needs two exact bytes at once, such as a rectangle of several axes. `stored_formats.txt` pins that one.

## What went wrong

The old command under an old leader said "the cluster is at version 29" and succeeded, while half the nodes were new. The outside check found that a script would take it as finished. It is now refused.

## Later

Version 31 dropped both earlier ones, and is reached [with one stop](one-stop-upgrade.md).
