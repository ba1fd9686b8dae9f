# G1: 1,000 node processes on 7 cores did not recover from a partition

## Status

Open. Three waits that had no bound now have one, but 1,000 processes on too few cores still recover slowly, or not in minutes. Nothing was lost, and every output was exact.

They were run again on 16 cores at 100 MB/s, which takes 7 to 10 of those cores with no fault. All nodes were held to one core for 30 s.

| build | delay 35 s after the cores came back |
|---|---|
| a789985 | under 0.1 s, having been over 2 s for about 25 s |
| with the fixes | 2.1 s and 3.1 s, in two runs |
| with the fixes, and a second such overload 30 s after the first | output had stopped again before the second. It was still over 100 s behind two minutes later |

The last run kept no logs, and was not traced. These are too few runs to say whether the fixes have made it worse. One may have: a leader that hears few nodes now [stands aside](C9-deaf-leader.md) each time,
and did so once in the second row, so that all nodes had to find another.

[Later mends](../waiting.md#partitions) let 256 processes recover from a partition in 3 s. They have not been tried on 1,000 processes.
On [1,000 real machines](../thousand-machines.md#faults), output was back before a partition of half a minute had wholly healed. The input had ended by then, so recovery under load was not shown.

## How it showed

Found by the review of a789985. [The entry on overload](../overload.md) had the like on 16 cores.

After a partition had healed, one run of two had not recovered in 120 s. A killed node was not marked down for 100 s, and a switch was proposed again and again and never committed.
Switches with no fault stalled for 0.7 to 2.3 s. 500 nodes were sound.

## Cause

By reading:

- While the detector doubts itself, it waits three times as long as living nodes have lately been silent. A long partition taught it a long silence, without limit.
- A switch waited for every node about which the detector was undecided.
- Each proposal of a switch had new stragglers, as in [E13](E13-switches-on-a-thousand-nodes.md).

## Fix

- The detector waits for eight timeouts at most: 24 s, or 40 s with 1,000 nodes.
- A switch waits 20 s for undecided nodes, and then leaves them out if at least half of the nodes are ready.
- A switch is proposed three times at most, unless most of its nodes are lost.

## Tests

`a_long_partition_does_not_put_off_the_verdict_on_nodes_that_die_after_it` in `controller/detector.rs`, and the unit tests of `controller/preparation.rs`.
The model's tests of overload (`overload::` in the simulator, on 200 nodes) pass as before.
Two tests in `tests/large/test_thousand_nodes.py` stage the overloads and a partition, and are marked as open. They are too large for the test command.
The figures above come from `retune bench` itself. The partition has not been run again.

## Cost

Living nodes that are silent for over eight timeouts are now marked down each time, and not only the first.

## What was tried and failed

Nothing. The stalls with no fault were not looked into.

## Attacks

Without the bound on the detector's patience, its unit test fails.
