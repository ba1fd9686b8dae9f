# Attacking each right for half an hour

[checks/rights](../checks/rights/README.md) keeps a cluster under a caller with one right, beside an honest source, readers that check every bit, and an operator.
Its author had read the handlers, but written none of them.

**No token was wrong or lost in any run. But the aim was not met: output and orders can still be held up, and small nodes still go beyond their memory.**
Short trials first found eight bugs, which are fixed. The long runs then left two open.

| bug | right | what happened |
|---|---|---|
| [D15](bugs/D15-floods-of-queries.md) | read | queries stopped the controller, and output, for 20 s |
| [D16](bugs/D16-requests-that-wait.md) | feed | waiting marks held an order up for 7 s |
| [D17](bugs/D17-unread-replies.md) | feed | unread replies took the controller to 1.2 GiB |
| [D18](bugs/D18-fetches.md) | feed, watch | fetches took a node of 128 MiB to 583 MiB |
| [D19](bugs/D19-ballots-of-many-sources.md) | feed | ballots took one to 183 MiB |
| [D20](bugs/D20-huge-notices.md) | feed | notices took a gateway to 460 MiB |
| [D21](bugs/D21-crowds-of-connections.md) | feed, none | connections took a node to 157 MiB |
| [D22](bugs/D22-surveys.md) | feed | surveys made all nodes fall silent |
| [D23](bugs/D23-floods-at-a-starved-controller.md), open | none, watch, read, feed | floods at a starved controller made orders fail. Since mended for callers that are connected |
| [D24](bugs/D24-memory-under-attack.md), open | all | nodes of 128 MiB still reach 153 MiB |

## The long runs

Each cluster had three nodes of 128 MiB, the embedded store, and its folders in memory. The source sent five frames of 1 MiB a second, or through two gateways of 4 KiB. A shape lasted 45 s.
The build was a debug one with all eight fixes, but from before the last changes to D15 and D22, and before the jury got a chair.

**All nine clusters shared three cores, on a machine with a load of about 300.** So even the control had gaps, and attackers were slow: many got only some hundreds of connections.
That makes the times below too bad, and the attacks too weak.

| attacker | minutes | shapes | longest gap, s | slowest order, s | node, MiB | controller, MiB | share of the input that was read |
|---|--:|--:|--:|--:|--:|--:|--:|
| nobody | 30 | | 4.0 | 0.7 | 118 | 30 | 1.00 |
| no credentials: all ports, HTTP, packets | 30 | 8 | 3.5 | failed once | 66 | 123 | 1.00 |
| `watch`, and its token | **22** | 19 | 2.1 | 10, and a call for the status failed | 130 | 223 | 0.96 |
| `read` | 30 | 19 | 27 | failed | 143 | 91 | 0.94 |
| `feed` | 30 | 27 | 12 | 2.0 | 139 | 133 | 0.96 |
| `feed`, with 1,500 sources | 30 | 12 | 40 | failed | 126 | 102 | 0.95 |
| `feed`, at the gateways' links and notices | 30 | 5 | 20 | 1.1 | 35 | 126 | 1.00 |
| `control` | 30 | 20 | 2.5 | 13 | 140 | 87 | 1.00 |
| all four rights at once | 30 | 27 mixtures | 36 | failed | 153 | 295 | 0.73 |

The minutes include the changes of shape. The run of `watch` ended early, because its own call for the status had no answer in 15 s.

- No process crashed. Gateways peaked at 162 MiB, and flagged no sample as missing.
- Under `feed`, the controller's log spoke of a node that was down four times, first under `slivers_of_old_blocks`. That was not looked into.
- No folder came near its `--disk` of 2 GiB: the fullest had 1.3 GiB, mostly the backlog of the trailing reader. The control store stayed below 1 MiB.
- Commits were not counted. All that a controller wrote, to sockets too, was at most 7 MB a second, and 31 MB when it relayed notices.

## Not run

- etcd, several controllers, faults during an attack, large clusters, and real links.
- Witnesses, which only members can ask for, and which have since been removed.
- What a right may do by design. One such thing was only read: a notice with a false `acknowledged` makes the gateways of a slice drop their samples up to there, until they are restarted.
- The new shapes are not in the fuzzers, which know nothing of time or memory.
