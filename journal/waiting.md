# Making waiting free

## The problem

Large clusters stalled in switches ([E13](bugs/E13-switches-on-a-thousand-nodes.md)), recovered slowly ([G1](bugs/G1-overload-of-a-thousand-nodes.md)) and outgrew their memory
([C46](bugs/C46-memory-among-a-thousand-nodes.md)). In profiles of 375 processes, tasks took 2 to 4% of the nodes' time. The rest went on messages, ticks and syncs.

Every figure below is one run of real processes at the small shape, unless it says that it is the model's. Other programs took 14 to 61% of the same cores.
Changes were measured in groups, on builds that also had other work of that day, so no change has a gain of its own here unless one is given.

## What was found, and what was done

### Standing requests

Readers asked 256 units ahead, a switch made every request again, and nodes pinged for answers whose input did not exist. The window is now 2.5 s of input, and at least 8 units.
Only answers that are due are pinged for, a node with none due dozes, and views are fetched from neighbours.

With 160 processes on four cores, a node took 14 ms a second under `dealt`, and a corner turn filled the cores, with a stall of 446 ms and a delay of 1.6 s and rising.
The window, the pings and the views made that 9 ms, 192 ms and 0.2 s. With all of this page it was 5 to 8 ms, 49 ms and 0.2 s.

### Three bursts in every switch

375 processes on six cores at 22 MB/s still stalled for 363 to 840 ms in each of four switches. A profile by quarters of a second showed three bursts: at the proposal, the commit and the retirement.
In each, every node saved its memo at once, with two syncs on the thread that stores blocks. So it was acknowledgements that stalled, and not the new plan.

- No plan changes any output, so a change of plans no longer has the memo saved at once. Each node also has its own phase for the regular saves.
- In a large cluster a proposal is not broadcast, but goes with the answers to heartbeats. Requests do not demand a view that differs only by a proposal. This costs a switch up to one more heartbeat.
- A node greets only those teammates to which it has no link.
- On one host, every look-up of a frame's runners searched the whole roster for another host. Sources looked at all their peers in each step. Scrubbing took 9% of the nodes' time, to read the same few blocks.

The same run then stalled for 114 to 219 ms.

### Collapse under load

At 75 MB/s those 375 processes fell apart with no switch at all: p99 delay was 34 s, and sockets grew from 98,000 to 140,000. Any burst could start it, such as that of a proposal.
Each late block was searched for on 12 nodes after 150 ms, and then on 48, and each search walked the whole ring. A block that was found had all other requests sent to its node too.

Repair already has a misplaced block compared with its holders, so they know where it lies. They now tell the readers (`Elsewhere`). One request of each stream still searches, later, since holders may be cut off.
Sockets then stayed within 5%, and p99 was 8 s. With the rest of this page `dealt` holds that rate with delays of 0.2 s. But `fetched` and `corner-turn` need more than those cores have, and stall for up to 1.8 s.

### Partitions

256 processes on four cores, with encrypted links, were cut off for 10 s. The leader had no priority.

| build | delay under 2 s, after healing | most sockets |
|---|--:|--:|
| all the above | not in 50 s | +17% |
| pings back off as a wait grows, and a crowded host ticks less | 11 and 19 s | +11 and +15% |
| a process that is cut off does not try further nodes | 3.1 s | +2% |

In the first, waiting nodes took all the cores and starved the leader, whose view they waited for. In the second, a count of messages showed the sources offering their backlog to ever more nodes.
It landed on whichever came back first, and nodes then sent 4,000 comparisons a second to move it.

### Links

A node closes a link that it has not used for 30 s, or for 5 s beyond a budget that goes by its memory. Links to neighbours and those with standing requests stay.
Only dials that can wait are rationed. A hard limit was not built: it would thrash under a load that needs more links, and a ping that waits for its dial makes a sound peer look silent.

New keys are on P-256, and no longer P-384. All cryptography then took about 13% of the nodes' time just after a partition. Session resumption, which would help old keys too, was not built.

### Plans

A plan is sent with steps in place of node ids, and compressed. In the model of 1,000 nodes, views took 2.9 MB in the five seconds of a corner turn, and 1.0 MB at rest. They had taken 40 MB. A node sent at most 6.3 pings a second.
To send only choices was not built. Every node would need the leader's measurements, and would have to run the placer, and plans from files have no choices.

### Memory

A node of 52 MB had 22 MB of code resident, which alone is over the 20 MiB set aside. Its heap was 3.5 MB. Whatever the process takes beyond its share now comes out of cached blocks and idle buffers.
A plan is also kept once and not twice. The peak of 375 processes fell from 53.5 to 51.3 MB.

### The harness

Every packet met four firewall rules for each process. Now each end of a connection is marked once, and a healthy packet meets two rules in all.

## What is left

`scenarios/scale/1000.toml` was run at 60 MB/s, with priority for the controllers, while other programs took 61% of its 16 cores. Every output was exact, and p99 delay was 1.3 s.
Five switches with no fault near stalled for 291 to 426 ms, against 252 ms without any. Two beside a kill stalled for 693 and 799 ms. The forecast refused both switches to `fetched` before the kill. One node reached 52.5 of its 52 MB.
A run without that priority failed at `submit`, whose client gave up on the leader. The scenario's own rate, its overloads and its partition were not run. So E13, G1 and C46 stay open.

The standard chain, flat out on four nodes, gave 403 and 557 MB/s before, and 430 and 550 after, in alternate runs. The main job itself was not run.

## Wrong guesses

- That small clusters would lose nothing. In the simulator, eight nodes with frames of a second stalled for 635 ms in a switch with the short window, and not with the old one. So up to 64 nodes keep the old window.
  They also still send all requests to a node where a block has overflowed. With four of six disks full, that alone shortened the worst delay in 11 of 16 seeds, the longest from 6.8 to 5.3 s.
- That the remaining stalls came from decoding large plans. Small plans stalled as long.
- That links explained C46. They add to it, but a calm node with 240 links was already over.
- That handshakes made recovery from a partition slow. They were a small part of it.

## The least window of a small cluster

Two simulated cases pull opposite ways. One switches to frames that take a second, and must not stall. In the other the links cannot carry the plan, and acknowledgements must take under 2 s.

| units | slow frames | scarce links |
|--:|---|---|
| 8 | stalled for 574 and 635 ms, on two earlier builds | passed |
| 16 | passed | passed, at 1.82 s |
| 24 | passed | failed |
| 256 | passed on one build and failed on a later one | failed, at 2.04 s |

We took 16. It was chosen by those two tests, and both are near their limits, so it shows no margin. The cause of the late acknowledgements has not been traced.

On the final build 8, 12, 14, 18 and 20 pass those two as well, so they decide little. The whole suite at 16 met [C68](bugs/C68-reader-refused-beyond-an-empty-output.md), [F31](bugs/F31-reply-without-its-view.md)
and [C25](bugs/C25-chain-starts-again.md). A part of it at 20 met F31, and a stall of 537 ms in seed 105 of `the_long_units_of_a_first_plan_stall_no_switch`, which was not traced.
Each value only moves the seeds, so we stopped looking for one that passes, and filed what 16 showed.
