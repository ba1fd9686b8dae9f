# One rule says which hosts serve

## The problem

Under [the rule of two hosts](two-hosts.md), every block needs a copy outside the largest host. If the input that the program needs at once does not fit there, the stream stops for good, although the largest host alone could carry it.

The first cure was a check as a node joined ([C93](bugs/C93-a-small-second-host-joins.md)). Each later test found another way into the same state:

| how the small host came to be in the way | bug |
|---|---|
| It was let in while some nodes of the large host were paused. | [C111](bugs/C111-an-outage-let-a-small-host-in.md) |
| It was let in while all of them rebooted. | [C127](bugs/C127-a-small-host-during-a-reboot.md) |
| One of its nodes returned alone, with blocks. | the rest of C93 |
| It was the third host, and the second was lost. | [C120](bugs/C120-a-small-third-host.md) |

Our wrong guess was that guarding the way in would do. The last two need no join at all.

## The options

| option | verdict |
|---|---|
| Count the large host's nodes that are down, also if none is up | It mends C127 alone. A large host that is gone for good would also keep its replacements out. |
| Waive the rule while the other hosts are full | That is [B45](bugs/B45-the-rule-of-two-hosts-is.md), which lost input. |
| Have `submit` allow for the loss of a whole host | It refuses clusters that work, and sees no later join. |
| Decide from the present nodes alone, again and again | Chosen. |

Only the last was built.

## The design

[small_hosts.rs](../crates/protocol/src/controller/ingest/small_hosts.rs) looks at the nodes that serve or await room. If they have the room together, all serve. If not, and one host has it alone, only that host serves. Otherwise nothing changes.
It runs with every review of the rule of two hosts, so a small node that returns is drained in the commit that admits it, and the waiver never lapses.

A node that may hold blocks leaves by an ordinary drain, so its copies count until they are elsewhere. That is what `status` used to ask a person to do.
Nobody asked for this drain, so nothing may refuse it. Its switch is allowed to stall, as one for a lost node is.

The rule goes by the disks' sizes, and never by how full or slow they are. So no load can take a second host away.

In [the simulator](../crates/sim/tests/main/hosts.rs), hosts of six nodes and three lose two of the three. All 12 seeds run to their end, and with the rule undone 4 stop.

## What it costs

- All input lies on one host while the others wait, and `status` says so. Before, the stream stopped with two copies of what it had.
- The test of room is that of `submit`, which allows for the worst spread of copies. A host may be drained that would have got by.
- A host that is too small only for a backlog still holds input up, and `status` names it.
- A node's size is what it says. [F57](bugs/F57-no-repair-on-full-file-systems.md) is what is left if that is untrue.
