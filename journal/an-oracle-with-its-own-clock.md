# An oracle with its own clock

## The problem

The gateway's oracle excuses a wrong timestamp if the packet came in time. It took "in time" from the gateway's own clock, so a clock that was wrongly low or unset excused whatever it let in.
It also stopped demanding that right samples be stored once half of the clocks had been ahead, if the gateway said that it was in dispute.

## The decision

[true_clock.rs](../crates/gateway/tests/main/true_clock.rs) knows only what has really been heard, by whom and when. From that it keeps, for each gateway, whether its clock must be set and how low it may be.
A majority of late packets lowers that bound. A majority that agrees raises it, once the gateway must have counted it or been told of it. Each packet's check of the gateway's clock against that bound is a new invariant, "a true clock".
A dispute now excuses a gateway only if it cannot have seen a majority agree.

The excuses still use the gateway's reading, which has just been checked. To use the bound itself would excuse more, since it is looser than a right clock. A clock that is too high needs no check, because early zeros and early packets were always judged by the true time.

## What it found

| gateway | seeds of 300 that break "a true clock" | that break any other invariant |
|---|--:|--:|
| before this change | 11 | 0 |
| planted: the clock goes back to the furthest straggler | 27 | 4 |
| planted: it is set only if all antennas agree | 121 | 0 |

The first row is [A409](bugs/A409-a-clock-that-an-election-forgot.md). With that mended, 600 seeds of each layout pass, and 4,500 more with delayed paths.

**A wrong guess:** the first version took a vote that any gateway had heard for one that this gateway had counted, and failed 4 of 6,000 sound runs.
