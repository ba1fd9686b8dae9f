# Answers go through their receiver's grants

## The problem

Input was granted, oldest frame first, but answers were sent as soon as they were made. We knew of two harms.

- **A plan that the links cannot carry held up ingress.** On six nodes with links of 45 MB/s, a corner turn took acknowledgements from 0.6 s to 4 s, and nearly all input counted as refused.
- **Work that was done twice crossed a reader's link twice** ([C38](bugs/C38-one-slow-link-to-many-nodes.md)).

[Gathering a frame from its homes](gathering.md) would have added a third: 171 nodes that all send to one at the same moment.

## The choice

A node *offers* an answer of over 64 KiB, and its receiver grants it in parts of 1 to 2 MiB ([transfers.rs](../crates/protocol/src/agent/pull/transfers.rs), [offers.rs](../crates/protocol/src/node/compute/offers.rs)).
The window is 8 MiB, of which one sender may have 3. Live output goes first, oldest position first. Replay gets every fourth grant, and watchers get what is left.
While more than a frame of input waits for a node's link, the window is one part.

A small answer is sent at once, unless another node's answer may be on its way. That is so if the asker has turned from a node that it is still connected to, or if the node has heard that another has the result.

## What it gains

Real processes: six nodes, four sources, 128 antennas at 100 MB/s, and links of 45 MB/s. Each figure is one run of 10 s on four cores that other work shared.

| plan | | p99 acknowledgement | refused | delivered | p99 delay | longest stall |
|---|---|--:|--:|--:|--:|--:|
| `dealt` (24 s) | before | 585 ms | 0 | 100 MB/s | 0.69 s | 279 ms |
| | granted | 581 ms | 0 | 100 MB/s | 0.60 s | 25 ms |
| `fetched` | before | 1,446 ms | 0 | 109 MB/s | 3.4 s | 1,379 ms |
| | granted | 974 ms | 0 | 111 MB/s | 2.3 s | 860 ms |
| `corner-turn`, which these links cannot carry | before | 3,993 ms | 966 MB | 32 MB/s | 11.5 s | 1,562 ms |
| | granted | 1,434 ms | 0 | 72 MB/s | 5.4 s | 501 ms |

Acknowledgements still take twice as long under the bad plan, since answers yield only once a whole frame waits.
In the model (`a_plan_that_the_links_cannot_carry_does_not_hold_up_input`), the worst acknowledgement takes 2.9 s with grants alone, and 1.9 s once they also yield to input.

Offering repeated answers is what closed C38, whose answers are all small. Its simulator test took 197 s for a stream of 80 s, and takes 83 s.

## Options that we did not build

- **One queue for input and answers, strictly by position.** An answer is always for an older position than the input that is arriving, so a bad plan would have had the whole link.
- **Looking the value up again with each grant,** so that the sender keeps nothing. A result that is evicted between two parts would be computed again, perhaps for ever.
- **One sender for each answer.** A sender with a slow link would keep the transfer until a timeout. Parts of equal bytes can come from any node that has offered them, which needs none.
- **Parts of exactly 1 MiB.** An answer in several parts is copied once more at its receiver. Rounding the count down keeps the main job's largest look-ahead, of 1.8 MiB, in one part.
