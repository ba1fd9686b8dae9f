# Two causes of timed tests that failed by chance

2027-01-10. Each was a fault of the product, and neither test was changed, but that one lost its mark.

## A plan passed on frames that crossed no link

`test_nor_does_an_idle_one` failed about one run in twenty. Under `fetched` on four nodes, most frames lie on the node that is asked for them, or on its stand-in.
Some ten such frames in a row passed the plan. The guard left, and the next frame that had to be fetched took seconds.

An answer from a node that held its frame now counts an eighth in a probation. It is not nothing, since in a cluster of two no frame ever crosses a link.

| tried | result |
|---|---|
| Guarding after a pass, and starting the run again after a gap of 250 ms | The bad plan was kept in 2 of 34 runs, and three tests of lying readers failed. |
| Judging luck by the plan's first node | Kept in 1 of 30, since its stand-ins held the frames. |
| Judging it by the node that answered | Kept in 0 of 49, where 572a65b0 kept it in 2 of 40. |
| The same for pieces that follow state too | One seed of `a_fourth_plan_does_not_push_out_the_one_that_a_reader_lives_on` stalled for 526 ms. Such a piece draws on the state's node wherever its frame lies, so it is never lucky. |

The first three are from an independent trial at 572a65b0. The cost is that such a plan may stay on probation for up to eight times as many frames.

## The dealer gave frames to a node that was about to be busy

`test_control_the_slow_program_has_no_gaps_of_its_own` has three nodes, two frames a second, and a second's work in each. It once failed with a stall of 0.54 s.
The first guess was that slow cores had been full. That run's delays say otherwise: 1.54, 1.05, 1.56, 1.07, 1.61 and 1.11 s. Frames took 1.05 s, and every other one waited for a period.

A node does not count a frame in its queue until it has stored it, so it looked idle just as its last frame arrived, and was dealt the next. The dealer now counts the frame that is on its way, if a frame takes longer than a stall may last.

Counting it for frames of any length failed two simulated tests, and both passed without: one sound plan of 400 was undone behind a backlog, and output stayed 0.47 s late beside a slow link.
Neither was traced further. Waiting behind a shorter frame breaks no promise, so those are dealt as before.

These are the worst rises in delay from one output to the next, in eight runs of 14 s each, taken in turn. The machine was busy, so frames took 1.15 to 1.5 s.

| | runs, in seconds | mean |
|---|---|--:|
| before | 0.49, 0.25, 0.40, 0.26, 0.43, 0.41, 0.53, 0.22 | 0.37 |
| after | 0.21, 0.27, 0.38, 0.15, 0.12, 0.19, 0.30, 0.31 | 0.24 |

The simulator does not show it: on 40 seeds of that shape, 4 had a gap of over 500 ms before, and 5 after. So only that timed test guards the change.

A replacement for the test was proposed that gives no verdict if tasks take over 1.25 s. It would have failed in that run too, and so was not built.
