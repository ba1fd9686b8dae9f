# The stalls that were left

2027-01-05. Every case of promise 3 was run at full size on quiet cores, and each stall was traced to its cause.
No buffer came back. The figures, with every failed run, are in [performance.md](past-runs.md#switches).

## With real processes

| what we saw | cause | cure |
|---|---|---|
| 5.7 s as a trailing reader began, 2.3 s at the end of a stream, 1.7 s at a snapshot | Nodes told a consumer from a node by its right. Without credentials every caller is a member, so *all* tasks counted as replay, and the oldest went first. The simulator gives consumers a lesser right, and never saw it | A consumer no longer says how urgent it is. Its position shows that |
| 16 s with 64 MB of state, once that was mended | `peaks` is always a little behind `beams`, so at each switch its oldest requests counted as replay. Its tasks then sat in two or three lanes, evicted each other, and asked again for tokens that only a replay of the state could give | A reader is live within half a window of the foremost. Whatever follows state has one live lane |
| 1.3 s in `overloaded` | Units of four frames passed as short, but the dealer gave one node two in a row. And twice a holder that had nearly finished gave way to a hopeful bid | Units over a frame must take under 250 ms. A task that is half done gives way only to a result |
| `overloaded` **stopped for good** | Spare copies filled the disks. Sources then sent blocks beyond their frame's candidates, repair could not bring them back, and nobody asked any other node | A request that stays unanswered goes on to the nodes that the source would have tried next |
| an old plan that never retired, and did all the work twice | A burst made the consumer underrate the spacing of outputs. It then asked the old plan before the input had come, so there was no pause, and the old plan won every race | Each time that happens the spacing is taken to be longer |
| 2.6 s and 1.3 s in `echo` and `kurtosis` | A bare switch went to the only other structure, which carried a tenth or a quarter of the load that the present one could | If every other structure is under half as fast, it shifts the present plan's shards to other nodes |
| 1.1 s in `bandpass` | No switch: 128 frames between snapshots filled the disks, and ingress waited | None yet. With disks of 6 GB it goes away, but the scenario keeps its 4 |
| 1.0 s after a switch with 512 MB of weights | Busy nodes were left out for building too slowly, though they still held frames of the new plan | The last nodes get five times as long as the first half took |

The first of these is very likely the 6 s that was once seen on a starved machine. It appeared at the same moment, and went with the cure.

## `unfused` with large state

Under `unfused`, one firing of `detect` takes 4 GB from `beamform`, which is 360 MB for each shard and again for its second node.
No span makes that smaller, so the switch was refused for memory.

| option | result |
|---|---|
| Count the workers' buffers once | tried [before](switch-cushion.md#memory): 2.5 GB on a node of 2, and stalls of seconds |
| Units of a sixteenth of a frame | accepted, and **worse than the refusal**: 2.2 GB, and stalls of up to 19 s at 10 MB/s |
| Keep a stage with its writer if one firing reads over a sixteenth of a team's memory | **chosen**: all 20 switches at 100 MB/s, within the allowance. But one stalled for 654 ms, so the scenario still fails |

## In the simulator

- **A reader that is ahead stood still for 1 s,** in about one seed of 200. A lane's turn went to its oldest task, which was the lagging
  reader's, so those that the foremost reader has passed now have a lane of their own. And a kind of task that had never been timed
  never got a turn at all. The test now has 400 seeds in place of 17.
- **The test of a step to a slower plan had been narrowed** to programs whose firings divide the frame. In the others a unit's input lay now
  mostly in one frame and now in the next, so every fifth frame got two units. All units of a piece now lie alike. The filter is gone, and there are 40 seeds in place of 8.
  The added seeds then showed four more causes, each of 510 to 630 ms. An old plan's task of 250 ms was just too long to go ahead of the new plan's. A far longer one held up
  the new plan's short tasks for the same output. Nodes forecast the old plan's last frames as if they cost nothing. And the new plan's first tasks took turns meant for a lagging reader.
  Of 160 seeds one still fails: seed 131 stalls for 608 ms as its first switch is proposed, under a dealt plan whose frames take 650 ms. It was [traced and cured later](bugs/C10-home-beyond-the-unit.md).
- **Rare outputs behind a backlog** had been allowed one core's time for every frame between them. Seeds 10000000644 and 10000001389 do need
  an allowance. In the first, outputs are 36 frames apart, and a chain of state takes 23 ms over each frame, so they come 0.8 s apart with or without a switch.
  There is nothing to refuse, since the old plan has the same gaps. The rule now excuses only the time in which some node really worked on those frames.
  Their stalls are then 94 and 135 ms.

## Wrong guesses

- The lane for tasks that the foremost reader has passed was first given to every piece. Behind state that was the greater part of the 16 s above.
  We changed that and the half window together, so their shares are not known.
- The stall at the end of a stream was put down to a lost carry, and later to tokens that a redefined task lets go. Neither needed mending.
- `switches/chosen` was thought to have become easier when its switches became refusable. One refusal fails any scenario, and a test now shows it.

## After the fixes of group E

On six quiet cores of a machine whose other cores, memory and disk were busy.

The reproductions of E1, E2 and E5 to E9 were run once, before the last fixes of [E11](bugs/E11-overload-with-state.md#two-readers-that-are-apart) and [G8](bugs/G8-forced-switch-of-kurtosis.md).
All 12 tests passed, and 14 of their 16 controls. The other two had no verdict, as the machine stood still during their longest gap. Run again later, they had stalls of 0.01 s at most.
That of E2 passed by luck: it then stalled for 1.2 to 1.4 s three times running, which was E11.

`bench/switches.sh` needs 18 cores for two hours. Only these cases were run, once each, on 4 nodes in place of 12, and in a development build with the first four of E11's five fixes.
Loads are shares of the flat-out rate.

| case | MB/s | switches | stall in ms, median and worst | |
|---|--:|--:|--:|---|
| `slow-shard` | 380 | 8 | 140, 168 | It had 553 on twelve nodes |
| `large-state-layouts` | 63 | 6 | **1,155**, **1,274** | 17 more were refused, and all that were looked at for memory. Not traced |
| the same before those fixes, in a release build, on a starved machine | 71 | 5 | **1,072**, **2,138** | 788 with no switch near |
| large state under `by-beam.plan`, flat out | 88 | 0 | **823** | A frame takes one core about that long |
| large state under `unfused`, flat out | 90 | 0 | **639** | |

So on four nodes large state has gaps over the limit with no switch, and switches add about 450 ms to them. That is counted under E11.
No other case was run, nor `large-state-unfused`, which is back in the script. Nor were the three passes running, the 200 fresh seeds, the other timings, or the cases of twelve machines.

## Left

- The cluster refuses no plan for units of one frame, however long they take. Beside a node at a fifth of its speed, `slow-shard` had gaps of 0.5 s with or without a switch.
- A forced switch of `kurtosis` to `unfused` had gaps of 1.3 s and overstepped the memory. The bare switch no longer goes there. The gaps were [traced later](bugs/G8-forced-switch-of-kurtosis.md).
- Spare copies of input are never freed before the floor, so heavy overload still fills the disks. That now costs time only.
- A plan with state that is run near or beyond its limit can still stall for a little over 500 ms ([E11](bugs/E11-overload-with-state.md)).
- A node starts only one task beyond its cores. If a replay has been overtaken, a short urgent task then waits for a long one.

## A long spacing at the cut

2027-01-08. With a frame every 250 ms and a second of work in each, a switch from the corner turn to `dealt` stalled for 567 ms in one of 16 seeds. The reader waited a whole spacing and 100 ms
before it asked the old plan, which then needed 365 ms more. Without the switch that plan would have begun before the last output came, because the input was there already.
If the input has come by then, the first wait now counts at most 100 ms of the spacing. Streams with a shorter spacing are not affected. The old plan may now make one more unit in such a switch.
