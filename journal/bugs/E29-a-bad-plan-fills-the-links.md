# E29: A plan that overloads links stalls output before it is undone, or is kept

## Status

Open. Nothing is lost, and no answer is wrong. It came with [the guard](../guard.md): a rehearsal withdrew these plans unnoticed.

## How it showed

- On 24 model nodes with links of 280 MB/s, `fetched` and `corner-turn` are undone, but leave gaps of 421 to 558 ms. Rehearsals kept them under 300.
- The scene `bad_plan` of [the outside check](../../checks/outside/README.md) broke P33 and P141 in 7 of 7 runs, on a heavily loaded machine and with the first form of the guard.
  With state moved onto a slow link, the first plan was undone, but the output from that state stopped for 2.2 to 6.0 s meanwhile. The next two plans were kept. With a stuttering node all three were kept, with gaps within 0.4 s.
  One run stopped for 12.5 s after the undo, with a request that named no node. That looks like the carry between units, which has been mended since. The scene has not been run again.
- On four idle nodes with links of 0.3 MB/s, a switch to `fetched` is as a rule undone after 5 s. In 4 of 48 runs it passed its probation after 2.0 s, and output then stalled for 1.9 s, or 3.1 s in a longer run.
  With the changes of d2fc5b8f to the guard taken out, that happened in 2 of 48. That case is mended: see [lucky frames](../lucky-frames.md).

## Cause

In the model, the links hardly held up the guard: the old plan mostly answered in 150 ms. The rest of each gap was the reader's own wait, which grew with each relapse, and with the slow plan's spacing.
[The first is gone](../needed-help.md). Gaps were then 320 to 383 ms under one timing, and 569 ms under a later one, in which the guard fetched look-ahead that [the switch had dropped from memory](../what-a-switch-adds.md). With that mended they are 299 and 328 ms, within the promise. Links still have no order by urgency.

In the scene, the first plan's node crawled, and stand-ins then did its work, so the plan passed. It is now undone once the node is found to crawl. The new plan also deals input to that node, and the guard cannot make output without it.
The next two plans are still kept, in one run each with a slow link and a stuttering node. Their shards name a sound node second, and with the slow link they carried the whole load.

## Tests

`a_plan_that_the_links_cannot_carry_is_undone_with_no_stall` in [probation.rs](../../crates/sim/tests/main/probation.rs) holds both plans to 500 ms, and is marked for the 300 ms that rehearsals kept. On real processes: `python checks/outside --seed 1300411 --scene bad_plan`.
`test_nor_does_an_idle_one` in [test_slow_links.py](../../tests/switches/test_slow_links.py) shows the case that is mended, and has no mark.
