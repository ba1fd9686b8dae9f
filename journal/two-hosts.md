# No timer weakens the rule of two hosts

## The problem

[The rule of two hosts](lost-hosts.md) was waived for any host whose block had waited 1.5 s for a copy elsewhere. A full link or a full small host was enough.
The loss of one machine then cost 64 of 96 MiB that `feed` had reported as stored ([B45](bugs/B45-the-rule-of-two-hosts-is.md)).
Our wrong guess was that a mistaken waiver "costs time, and never input". Tables, snapshots, drains and the limit of ingress each had their own idea of safety, and most counted nodes.

## The options

| option | verdict |
|---|---|
| Waive later, or only while no receipts come | Any timer is outlasted by a slower link or a full disk. |
| Waive once the other hosts are quiet | A pause of a second would leave input on one host, while `status` has nobody down. |
| Waive beforehand beside a host of one node | That host would never protect anything. |
| Never waive | One machine could not run, and the survivor of two would stop for good. |
| Waive only while no other host is in service | Chosen. |

Only the last was built. The others fail by argument, so they have no figures.

## The design

- `Roster::is_safe_on` says whether some holders are enough. Tables, snapshots, drains and `status` ask it. Blocks go by `View::may_pair`, which is the same rule as committed state.
  The commit that puts a node of a second host in service also ends the waiver.
- `HostRooms` says what some nodes can hold. The limit is at most eleven twelfths of the room outside the largest host, after the loss of any one node.
  A program is accepted only if the input that it needs at once fits wherever the copies fall.
- Repair takes any node of another host before a neighbour. A neighbour's copy ends no repair, but it lets an acknowledged block be read. Otherwise full disks could never be emptied.

## What it costs

- Input goes at the pace of the second host. If the only other host dies or its disks hang, input waits until it is marked down. That needs a controller, and takes 30 s if most disks hang at once.
- A second host that is too small for the program must be [kept out of service](small-hosts.md).
- Unequal hosts hold less. The table has the limit in disks of one node, by the formula.

| nodes on each host | before | now |
|---|--:|--:|
| 3, 3, 3 | 3.5 | 3.5 |
| 3, 3 | 2 | 1.83 |
| 6, 1, 1 | 3 | 0.92 |

The fields that asked for a waiver stay on the wire, and are ignored. A controller of d8f0b98b still waives, for as long as it leads.

## What the simulator catches

`cargo xtask plant blocks` undoes each fix under the scenarios of [hosts.rs](../crates/sim/tests/main/hosts.rs). With nothing undone, all their seeds pass.

| fix undone | invariant | seeds that break it |
|---|---|--:|
| The rule is waived once input has waited 1.5 s. | No acknowledged input lies on one host. | 21 of 24 |
| Any two nodes count as safe. | Nor does the snapshot at the floor. | 2 of 24 |
| Room is counted by nodes. | What the limit admits fits outside the largest host. | 9 of 12, and 2 more stall |
| A renewing source ignores its successor ([B46](bugs/B46-false-acknowledgement.md)). | What is acknowledged has the source's own bytes. | 5 of 12 |

The last was missed by three earlier scenarios. The source must be cut off for that race, and all simulated sources had one secret, so none could have told its successor from its own renewal. Each now has its own.
No invariant covers the refusal of a drain for want of room, or gateways. Those have tests on real processes.
