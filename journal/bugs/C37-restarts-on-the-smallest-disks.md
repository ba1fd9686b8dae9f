# C37: on the smallest disks, a source that restarts could stop input for good

## Status

Fixed. Nothing acknowledged was lost, and no output was wrong. It was seen only in the simulator. The corners that are left are under Cost and Attacks.

## How it showed

Found by the simulator. Who ran it is not recorded.

The disks are full behind a slow reader, and sources restart. From then on the nodes refuse the next block, and the floor cannot rise without it.
On the four programs that fill their disks most tightly, 30 restarts stalled 17 seeds of 64.

## Cause

The disks of those 17 were listed at the stall. The least size allowed for two copies of each block, and they held up to six.

1. Spares, repair, the copies that [A20](A20-planted-blocks.md) fetches, and blocks that a new incarnation wrote elsewhere all make further copies. Those of later frames took the room of the next one.
   None can be freed before its frame is acknowledged.
2. A holder with no room for one more block could not take the block that replaces its own. The copy to compare with was also refused sooner than the block itself.
3. Further copies were freed only if two candidates had the block, and never on the two best candidates.

A fourth showed once the first was mended. A new incarnation wrote nothing before its strays were on two nodes, but a stray may find no room until the gap before it is filled.

## Fix

`node/headroom.rs` has the argument that two nodes always come to have room for the first frame that is not acknowledged, the *front*.

1. A block beyond the front leaves room for each frame that will be the front before it does. This replaces the rules of [C30](C30-lagging-source-on-full-disks.md) and [C40](C40-room-for-input-that-had-come.md).
   A node's share now provides for the loss of one more node, as `submit` does.
2. Room for one block is kept for replacements, and a copy is taken whenever the block would be.
3. This is left as it was. A node without room once let go of a block that any two better nodes kept, but that was taken out again, as is told under Attacks.
4. Once nodes refuse its strays, a source goes on without waiting for them. A gateway takes such strays from its source, and sends flags as their samples are acknowledged, and not after the last.

## Tests

In the simulator's `room`: `the_smallest_disks_still_do_when_sources_restart`, which has lost its mark, and two more with paused nodes and absent sources. There are unit tests in `node/headroom.rs` and `source/writer.rs`.
The least disk has grown, so each point was also switched off alone, on the new least disks.

| without | stalls |
|---|---|
| the first | 2 of 144 seeds with stuck disks and a lost node |
| the fourth | 2 of the first test's 32 seeds |
| the second, or the third | none in 120 and in 48 seeds. The second closes a case that the argument needs. With the first off too, the third cured 5 stalls of 21 |

The first test failed against the old code, under its mark. With the whole fix off, the larger least disk too, all three fail: on 13 seeds of 32, 1 of 16 and 2 of 12.
Each change that is left was later switched off alone, and none is needless:

| without | what fails |
|---|---|
| the first | three unit tests in `headroom.rs`; one seed each of the first test and of `input_does_not_crawl_on_the_smallest_disks` |
| the second | `a_full_disk_takes_a_block_that_replaces_another_and_has_room_for_both`, also with either half alone off: the room that is kept, or leave to use it |
| the fourth | one seed each of the two tests with restarts |
| the larger least disk | 3 seeds of `input_does_not_crawl_on_the_smallest_disks` |

`test_a_gateway_reads_the_flags_that_are_lacking_...` covers the gateway's mending as a whole, and fails without it.
That it sends flags before the last samples, and takes a refused stray from its source, has no test: no client can leave strays at will.

## Cost

- From about five nodes on, the least disk is larger by up to two frames. With three or four it is the same.
- Protocol: an offer has the version of its source's view, and there is a refusal `NoRoom`.
- On nearly full disks, a source can get less far ahead of one that lags.
- A fill cannot begin or end before the strays are on two nodes, so for an absent source they may take the room of the front. The argument does not cover that. No seed of 172 stalled on it.
- Nor does it cover further copies of an acknowledged block that fewer than two of its candidates have, which are not freed. No seed stalled on that either.
- Nor does it cover several nodes that are lost behind a full backlog, as C30 says.

## What was tried and failed

The first three points without the fourth stalled 85 seeds of 256.

## Attacks

- **The wider rule for freeing copies, the third point, is gone.** All 246 seeds of `room` pass without it. No way to lose data by it was found.
  But it could free every copy on the nodes that a restarted source asks for a block to compare, and so stall that source. That was read and not staged.
- **A source that went on before its strays were settled could stall.** It fetched a stray again to compare it, and waited for ever if the only holder was lost by then. Now it compares with the block that it still has on offer.
  `a_stray_that_still_waits_is_compared_although_its_only_holder_is_lost` fails without that.
- **The simulator's tests owe much to the larger least disk.** With all four points switched off, on the new least disks, the three with restarts pass. With only the first and third off, the first test fails on one seed of 32.
  The old code itself was not built. Tests says what fails without each change.
- On real processes the two short scenarios with full disks passed, and so did four tests in which a gateway takes over, one of them across gaps. Their disks are ample, so no gateway has met a refused stray.
- Only read: a source goes on early only if no fill is open, and a later fill fences it. A stray is neither acknowledged nor computed from until it is on two nodes. A gateway sends flags only for acknowledged samples.
- The two mends above were attacked by reading, and held. A block on offer is never shorter than the one that was found, since it is only ever replaced by a longer one that repeats it. So the comparison has all the stray's bytes.
  Taking out the third point only frees fewer copies.
