# One path at every size: tried, and not kept

Clusters of over 64 nodes take other paths than small ones, so most tests do not run the code that 200 machines run. `Circuit::of` is the test for that size.
The commit "Have small clusters ping, deal, propose and ask ahead as large ones do" took out six of those forks, and the next put them back.

Each was then switched on alone, and run through the tests that had failed with all six. All six together had run through 49 of the simulator's 370 tests, and through none on real processes.

| the large cluster's way, in a small one | result |
|---|---|
| A proposal goes with the answers to heartbeats | Switches come later. Two tests of `moves` saw 91 mirrored tasks, and need over 100. |
| A round of dealing is told only to the nodes that it concerns | `a_reader_that_trails_holds_up_neither_…` fails, and so does `the_old_plan_bridges_the_step_…`, whose seeds are tied to E31. |
| The nodes of a host take turns to build kernels | `a_reader_that_trails_holds_up_neither_…` fails. |
| Nodes and readers open their links when a run starts | `the_old_plan_bridges_the_step_…` fails. |
| Pings are spread over their round | Those two pass. But without the row above, a small cluster would first try a link after 10 to 20 s, and not 10. |
| Readers ask ahead of arriving input, with or without homes | Those two pass. |

With all six, the first of those tests had a switch refused or undone, and the second no longer showed E31. Neither was traced, so a fork may only have moved a seed.
The last two rows were not kept either, since what they do to real processes in little memory and behind broken links was not tested.

## What was not tried

The circuit itself: the ring of holders, the teams and the standbys of a small cluster are still chosen without one. A stored placement that has no circuit must keep its holders, so that code stays for as long as such runs can be opened.
A lap of a quarter of the nodes is also under one frame for fewer than four, so `Circuit::of` would need another rule there.

## What did go

`--no-hedging` ran a tenth of the simulator's seeds on paths that no user takes, and `--dealing push` a quarter on one that had become the default. `Run` keeps both fields, because it is stored.
`no_timer_retires_a_plan_while_its_reader_closes_in_on_the_cut` had staged its slow approach to the cut by turning hedging off. It now slows three nodes of four, and the longest overlap is 24 s. With one slow node it is 2.7 s, and with two 12.
