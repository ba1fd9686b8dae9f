# Bugs

One file for each bug that was found in a789985 or since: how it showed, its cause, its fix, its tests, what the fix cost, and what was tried and failed.
The letter gives the kind, worst first: A wrong answers, B lost data, C crashes, hangs and memory, D a small right that harms everybody,
E switches that stall output, F other broken promises, and G what was seen but not staged. A G that was staged took a number of its kind.
[What the fixes cost in speed](../cost-of-fixes.md) was measured for all of them together.

## Open

| bug | what happens |
|---|---|
| [B24](B24-silent-standby.md) | A standby that is silent for long cannot supply what only it has heard |
| [B25](B25-a-neighbours-wrong-clock.md) | A silent slice followed a neighbour whose only digitiser had a wrong clock |
| [C25](C25-chain-starts-again.md) | In little memory, a chain of state starts again and again |
| [C26](C26-crawl-behind-full-disks.md) | While some disks were full, output crawled |
| [C27](C27-pooling-needs-a-controller.md) | With a standby and no controller, one missed heap stopped ingress |
| [C29](C29-damaged-block-and-dead-node.md) | A damaged, unacknowledged block and a dead node hold a restarted source |
| [C34](C34-one-crash-and-a-restart.md) | After one crash and another node's restart, a restarted source waits for a person |
| [C38](C38-one-slow-link-to-many-nodes.md) | A reader behind one slow link with a long queue gets only a part of what it could carry |
| [C46](C46-memory-among-a-thousand-nodes.md) | Among 1,000 nodes, one of little memory goes beyond it under overload |
| [D13](D13-lying-reader-calls-switches-off.md) | A reader that lies about a trial has switches called off |
| [D23](D23-floods-at-a-starved-controller.md) | Floods at the port of a controller that is short of processor time hold up orders and output |
| [D24](D24-memory-under-attack.md) | Attacks still take a small node up to a fifth beyond its memory |
| [E11](E11-overload-with-state.md) | Near or beyond a plan's limit, a program with state stalls for a little over 500 ms |
| [E13](E13-switches-on-a-thousand-nodes.md) | On 1,000 node processes and 16 cores, switches stalled for up to 3.1 s |
| [F10](F10-scale-never-reached.md) | 40 GB/s and 1,000 machines were never reached |
| [G1](G1-overload-of-a-thousand-nodes.md) | 1,000 node processes on 7 cores did not recover from a partition |
| [G8](G8-forced-switch-of-kurtosis.md) | A forced switch of `kurtosis` to `unfused` once stalled for 1.3 s, and overstepped the memory |
| [G13](G13-switches-on-starved-cores.md) | On cores that other work starves, switches had gaps of 0.6 s |

## Fixed

| bug | what happened |
|---|---|
| [A1](A1-inner-axes.md) | `select`, `split` and `join` along an inner axis delivered other elements, or killed every node |
| [A2](A2-ctrl-c-in-a-consumer.md) | Ctrl-C made a Python consumer skip an array |
| [A3](A3-feed-after-a-fill.md) | A `feed` that began a file after a fill shifted its antennas in time |
| [A4](A4-stale-snapshot.md) | After the last stage with state had left, `drain` hung and the floor could move back |
| [A5](A5-axis-with-two-lengths.md) | A written stage read and wrote outside its tokens |
| [A6](A6-removal-changed-the-carry.md) | Removing one output changed the bits of another |
| [A7](A7-expired-table-version.md) | A best-effort reader got output made with the wrong version of a table |
| [A8](A8-overruled-blocks.md) | Blocks that were never acknowledged came back, and replaced acknowledged input |
| [A9](A9-deposed-leader.md) | A deposed leader answered from its old view |
| [A10](A10-next-run.md) | `feed`, `read` and `set` acted on the next run |
| [A11](A11-two-dumps.md) | Two dumps of one moment mixed their samples, and a dump overwrote a file |
| [A12](A12-labels.md) | Labels and headers had wrong frequencies, times and bandwidths |
| [A13](A13-python-changes-a-program.md) | Python silently changed a program |
| [A14](A14-dada-inside-a-sample.md) | A DADA file that began inside a sample was fed with its antennas rotated |
| [A15](A15-flags-after-a-fill.md) | After a fill, real samples were flagged as zeros |
| [A16](A16-same-checksum.md) | Other bytes with the same CRC-32C replaced acknowledged samples |
| [A17](A17-short-dump.md) | A dump to the newest sample lacked acknowledged samples, and reported success |
| [A18](A18-guest-between-two-tokens.md) | A guest that started between two tokens took a table's new version one token late |
| [A19](A19-retired-output-grew.md) | A removed output grew when it was retired |
| [A20](A20-planted-blocks.md) | A caller with `feed` could plant other bytes for acknowledged input on a node that did not hold it |
| [A21](A21-gateways-of-two-inputs.md) | Gateways of different inputs pooled each other's samples |
| [A22](A22-two-faced-source.md) | A hostile source could give two contents to tokens that it wrote itself |
| [B1](B1-restarted-read.md) | Restarting `read` cut confirmed output off `.fil` and `.dada` files |
| [B2](B2-bad-disks.md) | A dead, hung or full disk under a live process was never made good |
| [B3](B3-fill-of-a-healthy-source.md) | With `fill_after`, healthy sources were replaced by zeros |
| [B4](B4-plain-stop-and-remove.md) | A plain `stop` or `remove` discarded acknowledged, unread data |
| [B5](B5-one-host.md) | Both copies ended up on one host although another had room |
| [B6](B6-surplus-copies.md) | Copies beyond the second were never freed |
| [B7](B7-early-end.md) | A caller with only `feed` could free all unread, acknowledged input |
| [B8](B8-drain.md) | `drain` returned while the node had a copy that mattered, and a drained node put itself back in service |
| [B9](B9-background-check.md) | The documented background check of blocks did not exist |
| [B10](B10-wrong-checksums-at-a-restart.md) | Three seconds of wrong checksums at a restart lost the whole backlog |
| [B11](B11-freed-savings.md) | The limit counted room that freed input had saved |
| [B12](B12-late-requests.md) | A `stop` or `submit` that was given up acted much later |
| [B13](B13-deaf-gateway.md) | A deaf gateway wrote zeros for ever, while its standby heard everything |
| [B14](B14-mistaken-takeover.md) | A mistaken takeover wrote zeros over samples that the other gateway held |
| [B15](B15-wrong-clock.md) | One digitiser with a wrong clock zeroed all the others |
| [B16](B16-timestamp-wrap.md) | When a 40-bit timestamp wrapped, every later heap was dropped as late |
| [B17](B17-old-stop-heap.md) | One old stop heap ended the run at the next pause |
| [B18](B18-followed-history.md) | `tables --save --follow` stopped when the first slice closed |
| [B19](B19-force-and-locks.md) | `--force` overwrote a file that a `read` was writing |
| [B20](B20-failing-last-reader.md) | A guest's fault halted the whole run if the guest was an input's last reader |
| [B21](B21-old-etcd-disk.md) | A member of etcd with an old disk voted at once, and an update that had returned was lost |
| [B22](B22-gateways-pool-samples.md) | A gateway wrote zeros for heaps that its standby had |
| [B23](B23-flushed-tokens.md) | A doubt could clear, or a drain return, while flushed tokens were on one node |
| [B26](B26-crowded-buffer.md) | A gateway whose buffer was nearly full wrote zeros for what its standby held |
| [B27](B27-gap-at-a-replacement.md) | Replacing a stage left tokens in neither output |
| [C1](C1-retired-stage-returned.md) | After outputs were removed one by one, every node aborted at the next plan |
| [C2](C2-dead-logs.md) | A log that could not be written killed controllers, nodes and gateways |
| [C3](C3-abandoned-upload.md) | One abandoned upload of a table made a later `set` stop output |
| [C4](C4-needs-of-disk.md) | Needs of disk were measured before delays and held tokens had grown |
| [C5](C5-default-disk-allowance.md) | With no `--disk`, a restart shrank the allowance below what the node held |
| [C6](C6-doubt-after-one-crash.md) | After one crash, a restarted source waited for a person, and could stop repair |
| [C7](C7-replay-of-state.md) | After one kill, the replay of state wedged the survivors, took several times their memory, or deadlocked |
| [C8](C8-slow-links.md) | A client on a slow link never got an answer through |
| [C9](C9-deaf-leader.md) | A leader that nobody could reach kept its office for ever |
| [C10](C10-home-beyond-the-unit.md) | After a long `delay`, output waited for a frame that was never dealt |
| [C11](C11-smallest-disks.md) | Disks that `submit` or `set` accepted could deadlock ingress |
| [C12](C12-exit-in-a-takeover.md) | A gateway exited in the middle of a takeover |
| [C13](C13-split-generator.md) | A stage with no `Read` killed every node when it was split |
| [C14](C14-large-ports-little-work.md) | A one-line written stage took gigabytes and half a minute to compile |
| [C15](C15-memory-of-the-worst-position.md) | Delays and large firings took many times `--memory` |
| [C16](C16-node-too-small.md) | A node that was too small built the kernels all the same, and blocked every later plan |
| [C17](C17-large-units.md) | A unit with over 1 GiB of output was never delivered |
| [C18](C18-add-at-rest.md) | `add` never returned if the stream rested with three plans in force |
| [C19](C19-guest-at-the-end.md) | The reader of a guest that started at the end of the stream waited for ever |
| [C20](C20-forked-child.md) | A new `Cluster` hung in a forked Python child |
| [C21](C21-blocks-on-draining-nodes.md) | Output stopped for good when a block lay only on draining nodes and the others were full |
| [C22](C22-many-states.md) | With thousands of states, a switch froze every node |
| [C23](C23-idle-state.md) | A state that seldom changed was copied for every unit |
| [C24](C24-unread-answers-of-members.md) | Under a feedback loop and faults, a node went to four times its memory |
| [C28](C28-restart-behind-full-disks.md) | Behind full disks, output stopped if one holder was lost and the other restarted |
| [C30](C30-lagging-source-on-full-disks.md) | With state and too few disks left, a lagging source held ingress |
| [C31](C31-tiny-values.md) | Tasks with tiny values took a node beyond its memory |
| [C32](C32-small-disks-and-slow-nodes.md) | On small disks, output waited for slow nodes although the quick ones could carry the load |
| [C33](C33-switch-retried-without-end.md) | A switch that needed a node which never prepared was retried without end |
| [C35](C35-restart-with-too-little-memory.md) | A node that restarts with too little memory, before it is missed, goes beyond it |
| [C36](C36-crawl-on-the-smallest-disks.md) | On the smallest disks that are accepted, input crawled |
| [C37](C37-restarts-on-the-smallest-disks.md) | On the smallest disks, a source that restarts could stop input for good |
| [C39](C39-units-that-do-not-line-up.md) | A chain of pieces whose spans did not line up stopped for ever on small disks |
| [C40](C40-room-for-input-that-had-come.md) | Ingress stopped short of its limit, and status did not say why |
| [C41](C41-cut-beyond-a-burst.md) | Just after a burst of input, a switch with state took effect only beyond the backlog |
| [C42](C42-no-witness-in-service.md) | A restarted node that is alone in service served nothing, although a drained one was there |
| [C43](C43-starved-loop-beyond-memory.md) | Compiling a loop took a node to one and a half times its memory |
| [C44](C44-jury-lost-to-one-fault.md) | One fault could make a source with only the right to feed wait until a node returned |
| [C45](C45-forgotten-renewal.md) | A running source failed if the ledger had forgotten its renewal |
| [C47](C47-copies-on-a-slow-link.md) | Repair's copies on a slow link took a node beyond its memory |
| [C48](C48-memory-of-compiling.md) | Compiling took a node to several times its memory |
| [C49](C49-renewal-refused-after-a-write-off.md) | A running source with only the right to feed fails after `forget --accept-loss` |
| [D1](D1-watchers-tasks.md) | `watch` could stop the output of a program with state |
| [D2](D2-watchers-freeze-a-node.md) | `watch` could freeze a node, or keep it busy |
| [D3](D3-pinned-buffers.md) | `watch` could take a node far beyond its memory |
| [D4](D4-packed-bomb.md) | `feed` could store a packed block that is a bomb |
| [D5](D5-cost-of-checking.md) | A stage file of 400 bytes exhausted the memory of every process |
| [D6](D6-deep-toml.md) | A program of 3 kB aborted the controller with a stack overflow |
| [D7](D7-commits-by-readers.md) | `read` could make etcd grow by 33 MB a second |
| [D8](D8-slice-beyond-the-token.md) | `read` could falsify the cost model |
| [D9](D9-watchers-hold-up-orders.md) | `watch.token` could hold up operators' orders |
| [D10](D10-gateway-port-and-table-hashes.md) | A gateway listened anywhere and to anybody, and nodes never checked a table against its hash |
| [D11](D11-guests-and-compiling.md) | Guests' allowances added up, and compiling had no limit |
| [D12](D12-flood-of-strangers.md) | A lasting flood of strangers kept a slow caller out of HTTP |
| [D14](D14-large-feed-messages.md) | The largest messages of `feed` take a node beyond its memory |
| [D15](D15-floods-of-queries.md) | A flood of queries stopped the controller, and with it output |
| [D16](D16-requests-that-wait.md) | Requests that wait kept the controller busy, and had no limit in bytes |
| [D17](D17-unread-replies.md) | Replies that many connections left unread had no common limit |
| [D18](D18-fetches.md) | Requests for whole blocks took a node far beyond its memory |
| [D19](D19-ballots-of-many-sources.md) | The ballots of many sources took a juror beyond its memory |
| [D20](D20-huge-notices.md) | Huge notices filled a gateway's memory |
| [D21](D21-crowds-of-connections.md) | A crowd's connections took a node beyond its memory |
| [D22](D22-surveys.md) | A flood of surveys made nodes fall silent |
| [D25](D25-lying-reader-keeps-an-old-plan.md) | A lying reader kept an old plan for ever, and put off drains and switches |
| [E1](E1-slow-check-of-a-guest.md) | Adding a guest that was slow to check stalled its host |
| [E2](E2-state-evicted-in-a-switch.md) | Large state in tight memory is evicted and replayed |
| [E3](E3-old-plan-retired-too-soon.md) | The old plan goes while it still serves a reader |
| [E4](E4-cut-behind-a-quick-shard.md) | The cut lies behind a quick shard, whose heir redoes its work |
| [E5](E5-nobody-asks-for-the-old-state.md) | Nobody asks for the old plan's state while the new plan waits for memory |
| [E6](E6-slow-frames-on-one-core.md) | A switch to a plan that gives a slow frame to one core stalled output |
| [E7](E7-slow-links.md) | A switch to `fetched` stalled output on slow or busy links |
| [E8](E8-slow-guest.md) | A slow guest stalled its host |
| [E9](E9-drain-stalls.md) | A drain skipped every check of a switch |
| [E10](E10-reader-waits-for-a-snapshot.md) | A reader that is behind another waits for a snapshot's replay |
| [E12](E12-first-plans.md) | The gaps of a first plan fell into the first switch |
| [E14](E14-called-off-plan-lost-its-stand-in.md) | Output stalled as a switch was called off |
| [E15](E15-stand-in-behind-a-slow-guest.md) | The old plan's stand-in waited behind a slow guest, and the host stalled |
| [E16](E16-guest-that-never-passes-its-trial.md) | A host stalled beside a slow guest |
| [F1](F1-last-two-nodes.md) | When one of two nodes died, no single copies were counted |
| [F2](F2-up-and-down.md) | `down` killed an unrelated program, and `up` joined its nodes to another cluster |
| [F3](F3-after-a-guest.md) | After a guest, a history could not replay the host, and a best-effort reader was not told what it missed |
| [F4](F4-lead-after-a-pause.md) | After a pause of the input, output outlasted the controller by less than the lead |
| [F5](F5-spead-and-sky.md) | Not every output could be sent as SPEAD, and `Sky.samples` ignored Ctrl-C |
| [F6](F6-full-roster-and-retired-tables.md) | The roster never freed a name, and a long history could lose a retired table |
| [F7](F7-stop-at-each-snapshot.md) | On small disks, output stood still at each snapshot |
| [F8](F8-named-position.md) | After a rest, the position that a refusal named would not do |
| [F9](F9-many-tables.md) | A cluster refused a sound program with over about 720 tables |
| [F11](F11-pause-cut-in-two.md) | A pause with a few tokens in its middle shortened the lead |
| [G12](G12-orders-on-starved-cores.md) | On cores that other work starves, `add` and `drain` took over 25 s |
| [G14](G14-gaps-in-timed-tests.md) | Five timed tests had long gaps in one run, three of them with no switch |
| [G15](G15-orders-beside-a-starved-stream.md) | On starved cores, while input flows, a `drain` or a switch could take over 25 s |
