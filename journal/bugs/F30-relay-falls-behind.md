# F30: a source whose home is dead falls behind, although its workers could relay

## Status

Fixed. It broke P113. Nothing was lost, and outputs stayed exact.

## How it showed

Found by an independent tester, with the outside check's scene `relay`. The home is dead, and the source's link carries one and a half times its rate.
After 25 s its acknowledgements were 5.3, 2.1 and 2.7 s late, with the seeds 299522, 299538 and 119209. In three other runs they were 0.5 to 0.7 s late.

The machine was crowded, but that is not the cause. In the first two runs the other source kept up, a sleeper on the same cores never lost 50 ms, and `status` answered within 80 ms.
The lag grew for seconds at a time, fell back, and grew again.

## Cause

We logged every offer, write and acknowledgement of the source in the test below.

1. **The source did not know that it was behind.** It counted a block's age from its first offer. But frames are dealt only as fast as nodes begin to receive them, so the backlog waited unoffered.
   With 20 frames waiting, a third of the blocks still crossed twice.
2. **It blamed nodes for its own queue.** Pings waited behind blocks, so nodes seemed silent, and spares got third copies. The first 14 blocks were sent 34 times.
3. The request for a relay was sent only after the first receipt, and so passed through the queue a second time.

## Fix

1. A block's age counts from when the source has it.
2. A block that does without the home is not late while answers still come in and nothing that was sent after it has got through (`source/uplink.rs`).
3. The request follows the block at once, and the worker relays as soon as it has synced.

| with | lag after 9 s, in seconds |
|---|---|
| a narrower form of 2 | 1.8, 3.0, 2.1 |
| and 3 | 3.7, 2.4, 2.9 |
| all three | 0.8, 0.8, 1.1, 1.1 |

The source begins 1 s behind. The machine was very crowded, so these figures are rough. They show no gain for the third change by itself.

With those three, the scene's seed 299522 ended 1.9 and 0.7 s late. The source went back to two copies whenever it had caught up, so its link was always full. It now goes on relaying for 10 s.

## Tests

`test_a_link_that_carries_one_and_a_quarter_copies_keeps_up` in `tests/ingest/test_relay.py`, and that scene. The test judges a rate, so it is now marked `timed`.

## Cost

One more message for each relayed block. A source without its home passes over a paused worker only once a later block has got through, or after 0.7 s with no answer.

## What was tried and failed

We first guessed that relays timed out, and mended only that. The first two rows show that it was not the main cause.
