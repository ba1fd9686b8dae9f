# F61: A timer retired an old plan that readers behind a backlog still needed

## How it showed

Eight nodes with slow disks worked off a backlog of 112 s. A switch put its cut about 150 frames beyond the readers, because answers had come from that far ahead.
At c374c22e the old plan left 8.7 s after the commit, when the readers were 17 frames short of the cut and still advancing. All that they had asked of it was withdrawn, and a gap of 6.9 s began.
On 200 machines the old plan also left within [the long gap](F10-switch-behind-terabytes.md). That the cause was the same is inferred.

## Cause

A plan without state counted as superseded 7 s after the switch, in case the reader that set the cut had left or lied, and went 2 s later. Only a plan with state stayed for a reader that advanced.

## Fix

Both times now count from the last advance of a reader that is within two windows of the cut. One window is how far answers can be ahead of a reader, and the other covers the work in flight beyond them.

Timers still end a plan for readers that have stopped, so a switch still rescues a stream that its plan has brought to a halt. A plan that has lost a node goes as before.
So does one that has held up a drain or another switch for 20 s, or a reader that lies could keep it for ever.

To keep the plan for every advancing reader would be simpler. But one that is minutes behind would then stay on a bad plan for minutes, to save it one window of work. That was not built.

## Tests

`no_timer_retires_a_plan_while_its_reader_closes_in_on_the_cut` in [switches.rs](../../crates/sim/tests/main/switches.rs) puts the cut behind the frames of a slow node.
With the fix undone, the plan goes before the reader reaches the cut in all 16 seeds, and with it in none. [retirement.rs](../../crates/protocol/src/controller/plans/retirement.rs) has a unit test.

On real processes, with each cluster on one core of a very crowded machine, and every output exact:

| build | from the commit to the retirement, s | before the readers reached the cut | longest gap during the switch, s |
|---|---|---|---|
| c374c22e | 8.7, 6.5 | yes, no | 6.9, 1.5 |
| with the fix undone | 8.3 | no | 2.4 |
| with the fix | 9.3, 13.3, 6.4 | never | 4.3, 4.9, 1.9 |

So the plan is no longer retired early, but these runs do not show shorter gaps. The same runs had gaps of 3.0 to 6.3 s outside their switches, which [belong to the backlog](../order-of-reads.md).

## Cost

A reader leaves a slow plan later. In the simulator's test, with one node ten times slower and no hedging, the old plan stayed for up to 20 s, where it had stayed for 9.
