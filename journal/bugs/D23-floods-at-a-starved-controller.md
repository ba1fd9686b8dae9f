# D23: floods at the port of a controller that is short of processor time hold up orders and output

## Status

Open, and mended in part. Callers that are connected now get their turn. A flood of handshakes can still keep new callers out of a starved controller. No output was wrong or lost.

## How it showed

Found by [the check of the rights](../rights-check.md).

In [the check of the rights](../rights-check.md), nine clusters and their attackers shared three cores. Orders beside no attacker took 0.7 s at most. Under these shapes an order failed after 15 s:

- `replayed_hellos`, which needs no credentials, once;
- `statuses` with `watch`, after which the check's own call for the status failed, and ended that run;
- `many_readers` with `read`, when output also stopped for 27 s, and `huge_adoptions` with `feed`, when it stopped for 40 s.

With three clusters on those cores, the same shapes held an order up for 1.3 s at most. The second of them was run so with `feed` only.

## Cause

One thread does all of the leader's work, and only the answering of queries was [metered](D15-floods-of-queries.md).

1. The runtime runs connections in the order in which they became ready. So a thousand busy ones put a thousand steps ahead of each step of an order, and so did handshakes.
2. The listener took up to 128 calls before anything else ran.
3. Ticks and queries searched all clients for the reader of every subscription.
4. What is left, by reading: calls wait in the kernel's one queue, in order of arrival, where nothing tells a stranger from an operator. If they come faster than the controller takes them, that queue is full.
   Taking a call also visits all the unfinished handshakes, which may be 2,048.

## Fix

The first three are mended. At a controller with credentials, the connections of each right take turns of 1 ms at the thread (`net/src/turns.rs`). So do all handshakes together, among which the addresses alternate,
and so does the taking of calls. Clients' reports are indexed by subscription (`controller/reports.rs`).

The slowest order of a connected operator, in seconds, with the controller on one core beside ten busy loops. These are debug builds on a crowded machine, and each figure without a count is from one run.

| flood | before | with the index | with turns as well |
|---|--:|--:|--:|
| `many_readers` | 2.2 to 7.4 (5 runs) | 1.6 to 1.9 (3 runs) | 0.5 to 0.6 (7 runs) |
| `replayed_hellos` | 1.5 | 1.0 | 0.3 |
| `huge_adoptions` | 0.6 | 0.9 | 0.2 |
| `statuses` | 0.5 | 0.5 | 0.6 |

Under `hellos_at_the_controller` and with no busy loops, a new caller's handshake took 0.2 s in the median, and 4.9 s before. With the loops, most such calls had no answer in 5 s, before and after.
The nine clusters on three cores were not run again, and no run here stopped output for more than 1.4 s, before or after.

## Tests

- `a_crowd_of_busy_connections_takes_turns_with_a_caller_of_another_right` and `a_crowd_of_new_calls_takes_turns_with_a_caller_that_has_shaken_hands` in `net/tests/main/quotas.rs`.
- `a_crowd_in_one_lane_does_not_keep_another_lane_waiting` in `net/src/turns.rs`.
- `the_readers_of_a_thousand_subscriptions_are_found_without_a_search` in `controller/tests.rs`.

Each was seen to fail with its part of the fix switched off. Two more are in `tests/large/test_attacks.py`, and run only when named:

- `test_a_flood_at_a_starved_controller_holds_up_neither_orders_nor_output` failed five times of five before, and passed seven times of seven after. It is no longer marked.
- `test_a_flood_of_handshakes_at_a_starved_controller_keeps_no_new_caller_out` is marked as this bug. It failed four times of four: the order found no controller.

## Cost

At a starved controller a crowd of honest callers connects about a quarter more slowly: 720 in 25 s against 1,000, and 938 against 1,228.
With no busy loops, 1,000 and 2,000 callers that kept reporting took about the same processor time as before: 4.3 and 4.5 s in 25, against 3.9 and 4.6. Without credentials there are no turns.

## What was tried and failed

The index alone left the large test within 0.2 s of its limit in two runs of three. Turns do not help a call that is still in the kernel's queue.

The unfinished handshakes were then indexed by address, so that taking a call visited none of the others. In one run of the marked test, the flood made 60,679 calls in 40 s, and the new caller still found no controller. It was not kept.
A cure needs a limit for each address ahead of that queue, as a firewall has. A socket filter on the listener could drop the first packets of crowded addresses. That is untried, and would also hold up honest callers that share such an address.

## Attacks

By an independent tester, on real processes.
Only ordinary use was tried, and the floods were not run again. In three runs with credentials and 40 readers, the controller was killed twice and paused once while input flowed; `status` showed all 40 as connected, and all output was exact.
Twenty `status` commands at once took half a second at most. The new unit tests were read but not run: they count places in a queue or take the least of 200 times, so a crowded machine should not fail them.
