# Placing sources

**A slice whose source stays late moves to a supplier on a calmer host.** Output waits for the last source, and on 200 machines
[three or four weak ones set both the rate and the delay](where-the-time-goes.md). Which ones changed within seconds, so no ranking beforehand can serve.
[The manual](../docs/suppliers.md) has the rules. This entry is about who is chosen; how a slice passes at a frame's edge is in `model/view/turns.rs`.

## The design

- **Orders are advice.** A supplier polls the leader, as a gateway does, and nothing of it is stored. The leader never tells anybody to stop, so a wrong or stale order costs only time.
- **Lateness counts blocks.** A source's acknowledged prefix is held back by any one slow worker. So a supplier reports its frames less its unacknowledged blocks, and the leader takes the age of that frame on its own clock.
  By Little's law that is the mean age of a block at its acknowledgement. In the scale model, equal suppliers differ from the median by up to 0.13 s.
- **A standby is used once.** Each supplier keeps a source with links and no slice. Recycling the old source would save 200 handshakes a move, but late messages about its last slice would have to be told apart.

## What it gains

`scenarios/weak-hosts.toml` on one shared machine of 32 cores, with a debug build. Two of eight hosts are held to 0.08 of a core. The runs alternated, and all 6,484 outputs of each matched.

| seed | suppliers: p99 delay, refused, moves | pinned: p99 delay, refused |
|---|---|---|
| 11 | 1.04 s, none, 2 | over 50 s |
| 12 | 0.99 s, none, 2 | 47 s, 6.0 GB |
| 13 | 1.37 s, none, 2 | 48 s, 6.1 GB |
| 14, with a load average of 113 | 6.8 s, 4.2 GB, 6 | 50 s, 10.6 GB |

The pinned runs already spare a late source's machine. With frames of 64 MiB, which starve a supplier for a second at a time, p99 was 3.3 s. It was 4.0 s when a move still fenced the old source, and 24 s pinned.
A killed supplier stalled output for 0.7 s, and a paused one for 1.2 s.

On 200 machines at 26 GB/s, p99 was 4.3 s with moves, and 14.9 s and growing without. That build had the first mistake below, and its outputs were not checked.

In the scale model of 200 machines at 480 frames a second, 40 became weak at once. Delay rose from 0.25 to 1.7 s, and was under 0.8 s after six seconds and 35 moves, with no fence.

## The rule, step by step

The figures are the longest backlog in the fluid model of `supply/tests.rs`, where a fifth of 200 hosts are weak.

| change | backlog | verdict |
|---|--:|---|
| four late reports, then the most relief | 2.9 s, 148 moves | Mildly weak hosts used up the idle places. |
| a cumulative sum of the excess, and the least relief that covers the growth of lateness | 1.05 s, 92 moves | Kept. The two were not measured apart. |
| also demand room to clear the backlog in 3 s | 2.3 s | It wasted idle places again. Never committed. |
| shed 1.25 or 1.5 times the growth | 2.4 or 2.3 s | The same waste. Never committed. |
| shed everything while an eighth of the suppliers are idle and fit | the same | Kept. On 12 machines in the scale model, with two idle, a trade that was only just enough left a delay of 3.0 s. |
| a calm host may take a third more, from one that is over 0.6 s late | the same | Kept. With more weak hosts than idle ones, p90 fell from 2.3 to 1.5 s, and the worst from 6.4 to 3.2. |

## Mistakes

- **Every standby took 30 s to be ready on 200 machines.** Its first, quick round of pings ran before it had a view, and the second is spread over 20 s. The first move came at second 21, and whoever had moved could not move again for 30 s.
  The model had the same delay, but simply waited until all were ready. It now bounds that wait.
- **A handover was fenced after 5 s, however it was getting on.** A fence cannot hurry a slow link, since the successor must fetch the same blocks over it. It now takes a standstill behind the other slices.
  We blamed this for a storm of fences in the model, and were wrong. That storm had links of 1 MB/s, on which the leader's answers queued. A client stops its heartbeats after two unanswered ones, so live sources seemed dead.
  Their slices went to idle hosts, which were idle because they were weak, and fell silent again. Rescues now weigh load against fitness. **That case was not run again,** and a source that is only silent is still fenced after a second.
- **A new leader moved nothing for 2.5 s.** Only a rescue needs that wait. Without it, the worst delay across an election fell from 4.0 to 2.0 s.

## Not done

- With all nodes at a tenth of their speed, the model made 2 moves in 10 s. We did not trace them. The test of holding still overloads the input instead.
- A slice whose samples are late wherever it is sent keeps moving, and each host that it leaves is shunned for 10 s.
- Suppliers run in the scale model and on real processes, but not under the seeded faults. The moves themselves do.
