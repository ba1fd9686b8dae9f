# E16: a host stalled beside a slow guest

## Status

Fixed. No output was wrong or lost.

## How it showed

Found by an attack on the fix of [E15](E15-stand-in-behind-a-slow-guest.md).

In the simulator, beside a guest of hidden cost that takes one core 2.4 s over a frame, the host stalled for 0.5 to 2 s in 40 of 120 seeds. Most stalls came as the trial ran out, about 20 s after the `add`.

## Cause

The guest was fused into the host's tasks, so the host's outputs came as unevenly as those ended. Only [the trial](E7-slow-links.md) hid that, and an `add` cannot be called off.
Two of the earlier stalls were traced. In one the plan had passed its trial by luck, and the old one had gone. In the other the old plan was asked too late.

## Fix

- A guest's stages are fused with nobody else's (`making/fuse.rs`). So no output needs the task of a guest that it does not read.
- On a node, the workers leave a guest's task for the host's. Once a guest's task has run for 100 ms, the host's live tasks start ahead of it, and leave it a quarter of the time
  (`node/work/guests.rs`). The short tasks of an earlier guest do the same to a later one's.

This replaces the bridges of [E15](E15-stand-in-behind-a-slow-guest.md). It needs no old plan, so it holds for as long as the guest runs, and for outputs with state too.

## Tests

`slow_plans::a_slow_guest_does_not_stall_three_readers_in_a_long_stream`, which failed without the fix, and `two_slow_guests_do_not_stall_a_busy_host`.
Seeds in which the host stalled after the `add`, in that scenario and in variants of it:

| | seeds | before | after |
|---|--:|--:|--:|
| as in the test | 120 | 40 | 0 |
| hosts that peek | 24 | 8 | 0 |
| hosts with state | 24 | 9 | 1 |
| a second slow guest | 24 | 14 | 0 |
| unequal nodes, of up to four cores | 24 | 7 | 0 |
| a host that takes 300 ms over a frame | 24 | 17 | 0 |
| one more switch | 24 | 20 | 0 |
| the corner turn | 24 | 6 | 1 |

The seed with state stalls for 0.6 s before the guest begins, with the fix or without, while its unit waits for input. In the other, of 501 ms, the host's task waited the 100 ms for a guest's.

On real processes, two nodes of one core carried a guest of hidden cost, of 0.9 s for a frame every 0.8 s, for 30 s. The host's worst stall was 0.02 s.
`tests/switches/test_guest_stalls.py` needs six quiet cores, and was not run with this fix.

## Cost

- The stream that a guest reads is now a task's result, and may cross a link. In one noisy run of `bench/guests.py 160 4` on two cores, `bursts.toml` raised the processor time
  of the standard chain 2.6 times, and 2.1 times before the fix. The plan that was chosen sends the voltages between nodes, which the fused one did not. A guest that reads the beams cost nothing that showed.
  So a guest of a heavy stream needs more memory and links, and may be refused where it just fitted.
- A task of the host can wait 100 ms for a guest's.
- Behind a backlog, the host runs ahead of a slow guest. What the guest reads may then have to be computed twice.

## What was tried and failed

Nothing. Ending a guest that fails its trial was weighed. It would lose the output of a guest that the cluster can carry, on the word of one reader.

A plan that the operator writes can still fuse a guest with its host. That is an ordinary switch, which can be refused or called off.
The simulator does not model how workers share a core between two tasks. A guest whose kernel never lets its worker look up still keeps that core.

## Attacks

Nothing broke.

- In 24 seeds, up to two slow guests joined three overloaded nodes, with state and without, and in 16 of them with tight memory. No promise was broken, and every stream ended.
- By reading: on a node of several cores, the workers can leave a guest's task for as long as the host has a backlog. That ends at the latest when the floor stops the input. The simulator does not model it.
- `programs/bursts.toml` joins `kestrel.toml` at full size, on four real nodes with the default memory, with 1 GiB and with 768 MiB, and on two with 768 MiB. No input flowed.
  On four with 640 MiB it is refused for want of memory. What was needed before the fix was not measured.
- `two_slow_guests_do_not_stall_a_busy_host` fails if the nodes do not tell a guest's tasks from the host's.
