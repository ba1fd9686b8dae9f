# Bugs

One file for each bug that was found in a789985 or since: who found it, how it showed, its cause, its fix, its tests, what the fix cost, and what was tried and failed.
The letter gives the kind, worst first: A wrong answers, B lost data, C crashes, hangs and memory, D a small right that harms everybody,
E switches that stall output, F other broken promises, and G what was seen but not staged. A G that was staged took a number of its kind.
[What the fixes cost in speed](../cost-of-fixes.md) was measured for all of them together.
Under cost, "protocol" and "format" mean that messages or the control store have changed: see [Upgrades](../../docs/operations.md#upgrades).

## Open

| bug | what happens | mended in part by | marked test | what was tried |
|---|---|---|---|---|
| [A400](A400-state-on-an-island.md) | State on nodes that are cut off gives a token a second value | readers are told | [test_storage_state_on_an_island.py](../../checks/finds/storage/test_storage_state_on_an_island.py) | [The bound](../the-bound.md) is written, but not in force |
| [A401](A401-old-disks-are-written-over.md) | After two disks come back old, a successor overwrites tokens that have been read | readers are told | [test_storage_successor_overwrites.py](../../checks/finds/storage/test_storage_successor_overwrites.py) | [The bound](../the-bound.md) is written, but not in force |
| [A713](A713-late-samples-in-released-input.md) | A dump of released input believes the late samples in a file of an earlier release | a mark in new files | [test_replacing_a_gateway.py](../../tests/gateway/test_replacing_a_gateway.py) | Doubting all unmarked samples would undo B489 for the upgrade |
| [A601](A601-one-drive-of-several.md) | Two nodes that each lose one of several drives let a successor overwrite tokens that have been read | readers are told | [test_storage_successor_overwrites.py](../../checks/finds/storage/test_storage_successor_overwrites.py) | [The bound](../the-bound.md) is written, but not in force |
| [A407](A407-a-wrong-dm-or-a-false-burst.md) | The search gives wrong numbers beside a gliding gain, or beyond its longest sweep |  | [test_bursts_at_the_edges.py](../../checks/finds/bursts/test_bursts_at_the_edges.py) | No fix was tried |
| [B420](B420-one-frame-costs-a-backlog.md) | Behind a backlog, one lost frame costs the output of state for all of it |  | [test_storage_withheld_backlog.py](../../checks/finds/storage/test_storage_withheld_backlog.py) | No fix was tried |
| [B710](B710-a-headless-heap-refuses-its-sender.md) | A lost packet that was no descriptor refuses a sound sender | letting tails of samples pass | [test_input_headless_table.py](../../checks/finds/input/test_input_headless_table.py) | The tail of a table does not show whether descriptors came before it |
| [B721](B721-a-partial-stray-is-given-up.md) | `give-up` takes a part of a frame that two live nodes hold |  | [test_storage_partial_stray.py](../../checks/finds/storage/test_storage_partial_stray.py) | No fix was tried |
| [B426](B426-bursts-that-are-not-searched.md) | The search misses bursts at the end of a stream, and beside a gain that surges |  | [test_bursts_at_the_edges.py](../../checks/finds/bursts/test_bursts_at_the_edges.py) | No fix was tried |
| [C522](C522-slices-of-the-second-axis.md) | Sources that cut the second axis take a node to twice its `--memory` |  | [test_storage_index_memory.py](../../checks/finds/storage/test_storage_index_memory.py) | No fix was tried |
| [C464](C464-zeros-of-a-give-up-halt-the-run.md) | The zeros of a give-up fault a stage, and halt the run |  | [test_storage_zeros_fault.py](../../checks/finds/storage/test_storage_zeros_fault.py) | No fix was tried |
| [C523](C523-a-source-writes-its-backlog-again.md) | After a power cut with one node missing, a source writes its whole backlog again |  | [test_storage_restart_behind_a_backlog.py](../../checks/finds/storage/test_storage_restart_behind_a_backlog.py) | No fix was tried |
| [E437](E437-a-slow-mirror.md) | A slow `--mirror` stalls a replacement |  | [test_switches_slow_mirror.py](../../checks/finds/switches/test_switches_slow_mirror.py) | No fix was tried |
| [F509](F509-an-overlooked-old-client.md) | An old client that was overlooked in an upgrade hangs, and `status` does not name it |  | [test_operating_overlooked_client.py](../../checks/finds/operating/test_operating_overlooked_client.py) | No fix was tried |
| [C88](C88-members-of-etcd-do-not-start.md) | Members of etcd do not start beside one with a damaged database |  | [test_etcd_members.py](../../tests/control/test_etcd_members.py) | A damaged log is mended. To start without a member whose etcd had failed lost a commit |
| [C115](C115-up-with-an-old-disk-after-a-rejoin.md) | `retune up --etcd` does not come up with an old disk just after another member has rejoined |  | [test_operating_old_etcd.py](../../checks/finds/operating/test_operating_old_etcd.py) | No fix was tried |
| [C101](C101-a-client-that-missed-many-leaders.md) | A viewer or a Python `Cluster` that has missed about 300 leaders is refused |  | [test_absent_client.py](../../tests/control/test_absent_client.py) | No safe fix is known |
| [C119](C119-a-feed-refused-for-a-gap-ends-a-source.md) | A feed that is refused for a gap has ended the running source |  | [test_record_beyond_a_gap.py](../../checks/finds/record/test_record_beyond_a_gap.py) | No fix was tried |
| [E20](E20-replace-by-a-program-with-slow.md) | `replace` by a program with slow frames of unknown cost stalls output for 1 s |  | [test_replacement_stalls.py](../../tests/switches/test_replacement_stalls.py) | Fixed only where the cost model is about right |
| [C25](C25-chain-starts-again.md) | In little memory, a chain of state starts again and again | 07c44adc, 420f1f9a, b2c5ebfa | [switches_do_not_stall_where_guests_have_filled_the_memory](../../crates/sim/tests/main/state.rs) | Nine causes of ten are mended, by pins, spills and announced snapshots. Wider pins did not help |
| [C26](C26-crawl-behind-full-disks.md) | While some disks were full, output crawled | b50b5fe9 | [output_flows_while_all_the_candidates_of_some_frames_are_full](../../crates/sim/tests/main/dealing.rs) | Four causes are mended. More requests in flight, and passing over full nodes for longer, did not cure the rest |
| [C29](C29-damaged-block-and-dead-node.md) | A damaged, unacknowledged block and a dead node hold a restarted source |  | [a_restarted_source_that_sends_a_damaged_block_again_needs_no_operator](../../crates/sim/tests/main/scripted.rs) | Mended within a host. Across hosts any fix would break P27 |
| [C34](C34-one-crash-and-a-restart.md) | After one crash and another host's reboot, a restarted source waits for a person | 2b6f07bf | [a_source_goes_on_beside_a_dead_node_although_it_went_down_in_a_reboot](../../crates/sim/tests/main/machines.rs) | Mended within a host, for restarts of a process, and for sources that restart later. Its file shows that no fix can be complete |
| [C46](C46-memory-among-a-thousand-nodes.md) | Among 1,000 nodes, one of little memory goes beyond it under overload |  | [test_nodes_stay_within_their_memory_through_an_overload](../../tests/large/test_thousand_nodes.py) | No fix was tried |
| [C116](C116-memory-behind-a-backlog-of-state.md) | A small node with large state goes beyond `--memory` while it works off a backlog |  | [test_storage_memory.py](../../checks/finds/storage/test_storage_memory.py) | No fix was tried |
| [C54](C54-no-room-for-a-snapshot.md) | With state, a full file system or a lower `--disk` behind a backlog stopped the stream for good | 443c816a, 62dabfc9 | [test_privileged_a_small_file_system_keeps_room_for_snapshots_from_other_files](../../tests/storage/test_snapshot_room.py) | Room is kept for snapshots. To keep it on a small file system too let no input in |
| [C60](C60-a-lost-disk-during-a-rejoin.md) | A disk that is lost while another member of etcd rejoins leaves no majority | 337e6b74, d79dfeea | [test_a_disk_is_lost_just_as_another_member_removes_itself](../../tests/control/test_old_etcd_disk.py) | There is now a way out by hand. To take it unasked lets an empty member vote, and was undone |
| [C66](C66-lagging-source-after-many-losses.md) | On the smallest disks, a lagging source finds no room after many nodes are lost |  | [room.rs](../../crates/sim/tests/main/room.rs) | A larger reserve mended most of it, but left too much of the disks unused |
| [C712](C712-a-new-leader-ends-a-fill.md) | A new leader ends an operator's fill, and output stops |  | [test_input_operators_fill.py](../../checks/finds/input/test_input_operators_fill.py) | No fix was tried |
| [C123](C123-up-on-a-full-file-system.md) | `retune up` does not start a cluster again on a full file system |  | [test_storage_up_on_a_full_file_system.py](../../checks/finds/storage/test_storage_up_on_a_full_file_system.py) | `up` itself needs no room now. A controller's own store still does |
| [C122](C122-large-blocks-on-a-small-node.md) | A small node that must hold large blocks goes beyond its `--memory` |  | [test_storage_large_blocks.py](../../checks/finds/storage/test_storage_large_blocks.py) | No fix was tried |
| [C605](C605-blocks-too-large-for-memory.md) | Blocks that are too large for every node's memory are accepted |  | [test_storage_large_blocks.py](../../checks/finds/storage/test_storage_large_blocks.py) | Refusing such a source worked, but three simulated tests declare less memory than that |
| [F302](F302-a-long-plan-crowds-out-a-source.md) | On the smallest disks, a plan with long units can have a source refused |  | [hosts.rs](../../crates/sim/tests/main/hosts.rs) | No fix was tried |
| [F57](F57-no-repair-on-full-file-systems.md) | Copies are not restored on replaced disks if the file systems fill before `--disk` |  | [test_storage_repair_on_full_file_systems.py](../../checks/finds/storage/test_storage_repair_on_full_file_systems.py) | `--disk` is held to the file system's size. Other files are not counted |
| [C104](C104-cut-off-from-the-jurors.md) | A source with only the right to feed waits while it is cut off from most of its jurors |  | [a_source_goes_on_while_it_is_cut_off_from_most_of_its_jurors](../../crates/sim/tests/main/juries.rs) | Nothing. A node could carry its ballots |
| [C112](C112-no-mend-on-full-disks.md) | Once kept input has filled the disks, a mend with more state than the failed scan is refused | f363b706 | [test_heirs.py](../../tests/guests/test_heirs.py) | A mend with no more state is taken |
| [C109](C109-a-trigger-that-dumps-waits-for.md) | With `--dump`, the trigger prints no candidates while no controller leads |  | [test_trigger_without_leader.py](../../tests/clients/test_trigger_without_leader.py) | No fix was tried |
| [C110](C110-a-standby-waits-for-the-election.md) | A standby waits for the election if the leader dies with the active gateway |  | [test_takeover_with_the_leader.py](../../tests/large/test_takeover_with_the_leader.py) | No fix was tried |
| [D23](D23-floods-at-a-starved-controller.md) | Floods at the port of a controller that is short of processor time hold up orders and output | 9051c61f, 60a13217 | [test_a_flood_of_handshakes_at_a_starved_controller_keeps_no_new_caller_out](../../tests/large/test_attacks.py) | Three causes are mended, and connected callers get their turn. That does not help a new call in the kernel's queue |
| [E11](E11-overload-with-state.md) | Near or beyond a plan's limit, a program with state stalls for a little over 500 ms | 7f1b9d7c, 132bfaa6, c9b9f6f0 | [a_new_shard_need_not_redo_what_a_fast_old_one_has_answered](../../crates/sim/tests/main/state.rs) | Ten causes are mended, and one in part. Two wider priorities for the foremost reader moved the stalls elsewhere |
| [E21](E21-links-with-long-delays.md) | A plan that moves few bytes is committed onto links with long delays, and stalls output |  | [a_switch_onto_slow_links_does_not_stall_whether_or_not_a_reader_vouches_for_it](../../crates/sim/tests/main/slow_plans.rs) | No timer ends the guard |
| [E29](E29-a-bad-plan-fills-the-links.md) | A plan that overloads links stalls output before it is undone, or is kept |  | [probation.rs](../../crates/sim/tests/main/probation.rs) | A plan that moves work to a crawling node is undone |
| [E30](E30-guarded-switches-in-little-memory.md) | Guarded switches stall more often in the least memory |  | [state.rs](../../crates/sim/tests/main/state.rs) | No fix was tried |
| [E31](E31-a-step-to-a-much-later-plan.md) | A switch to a plan that answers much later stalls a little too long |  | [switches.rs](../../crates/sim/tests/main/switches.rs) | Traced to the old plan |
| [E32](E32-rare-frames-on-slow-links.md) | A switch between rare frames on slow links stalls for seconds |  | [test_slow_links.py](../../tests/switches/test_slow_links.py) | No timer ends the guard |
| [E33](E33-a-drain-among-slow-frames.md) | A drain among slow frames sometimes stalls for seconds |  | [test_drain_stalls.py](../../tests/switches/test_drain_stalls.py) | A drain waits for the old plan between frames |
| [E320](E320-the-slowest-node-makes-a-frame-twice.md) | Behind a backlog, the slowest node makes a new plan's first frame twice |  | [backlogs.rs](../../crates/sim/tests/main/backlogs.rs) | Later frames are made once |
| [E390](E390-a-trial-flat-out.md) | Flat out, a plan that the tuner tries stalls output |  | [test_flat_out.py](../../tests/large/test_flat_out.py) | No fix was tried |
| [E24](E24-a-drain-fills-slow-links.md) | The copies of a drain fill slow links, and stall output |  | [test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py) | Moves take a third of the receiver's link |
| [E13](E13-switches-on-a-thousand-nodes.md) | On 1,000 node processes and 16 cores, switches stalled for up to 3.1 s | e0e97031 | [test_switches_do_not_stall](../../tests/large/test_thousand_nodes.py) | The forecast, the trial and a bound on proposals did not cure it on 16 cores |
| [F10](F10-scale-never-reached.md) | 40 GB/s was never reached |  | [test_the_standard_chain_keeps_up_with_the_whole_array](../../tests/large/test_full_rate.py) | 200 machines sustain 14 GB/s, and fall behind at 26. Its three faults: [a backlog](F10-switch-behind-terabytes.md), [a second run](F10-second-run-starts-late.md), [state on one core](F10-state-on-nodes-of-one-core.md) |
| [F34](F34-slow-link-costs-more-than-silence.md) | A slow link under a node with state costs seconds more than a silent node |  | [test_privileged_a_slow_link_costs_no_more_than_a_silent_node](../../tests/large/test_slow_link_delay.py) | Such a link is now found beside a crowded processor. The replay from an old snapshot remains |
| [F50](F50-a-reader-away-from-large-output.md) | A reader that was away from large output does not catch up, or delays the others |  | [test_reader_away_from_large_output.py](../../tests/large/test_reader_away_from_large_output.py) | No fix was tried |
| [F590](F590-slow-guests-finish-late.md) | A run with two very slow guests took over nine times its length |  | [slow_guests.rs](../../crates/sim/tests/main/slow_guests.rs) | No fix was tried |
| [F591](F591-a-switch-beside-a-trailing-reader.md) | A switch was refused beside a reader that trails |  | [switches.rs](../../crates/sim/tests/main/switches.rs) | No fix was tried |
| [F51](F51-one-slow-source-costs-throughput.md) | One source that cannot keep up can cost a third of the throughput |  | [test_slow_source.py](../../tests/large/test_slow_source.py) | No fix was tried |
| [F391](F391-idle-nodes-flat-out.md) | Flat out with data on disk, small nodes are a fifth idle, and deliver less than release 0.2 |  | [test_flat_out.py](../../tests/large/test_flat_out.py) | The tuner is ruled out |
| [F66](F66-slow-blocks-cross-twice.md) | Some blocks that take a second to cross their link are sent twice |  | [test_full_uplink.py](../../tests/ingest/test_full_uplink.py) | No fix was tried |
| [F68](F68-a-source-far-ahead.md) | A source that is far ahead of the others blunts the dealer |  | [tests.rs](../../crates/protocol/src/controller/ingest/dealer/tests.rs) | The shares that were learned are kept |
| [G1](G1-overload-of-a-thousand-nodes.md) | 1,000 node processes on 7 cores did not recover from a partition | e0e97031 | [test_the_cluster_recovers_from_an_overload_before_the_next](../../tests/large/test_thousand_nodes.py) | Three waits now have a bound. Recovery is still slow, and was not traced |
| [G8](G8-forced-switch-of-kurtosis.md) | A forced switch of `kurtosis` to `unfused` once stalled for 1.3 s, and overstepped the memory | 6bdf862b | [test_forced_switches_of_kurtosis_do_not_stall](../../tests/switches/test_kurtosis.py) | The cause is mended: memory is touched while a plan is prepared. Its test has passed too few times, and on slower cores the switch is called off |
| [G13](G13-switches-on-starved-cores.md) | On cores that other work starves, switches had gaps of 0.6 s |  | [test_switches_do_not_stall_on_starved_cores](../../tests/large/test_starved_cores.py) | No fix was tried |

## Fixed

| bug | what happened | main commits | main test | cost |
|---|---|---|---|---|
| [B720](B720-a-gap-passes-its-time-on.md) | A frame that had once been a gap was given up after a pause of 3 s | with its test | [census.rs](../../crates/protocol/src/controller/losses/census.rs) | None |
| [B711](B711-a-late-verdict-of-a-standby.md) | A standby's late verdict refused a sender that the active gateway had heard whole | with its test | [descriptors.rs](../../crates/formats/tests/main/spead/descriptors.rs) | None |
| [B714](B714-a-playback-looks-slower.md) | A sound VDIF recording was refused in a fast playback | with its test | [rates.rs](../../crates/formats/src/vdif/rates.rs) | A thread that is slower by one frame a second is not noticed |
| [A477](A477-one-beam-spliced-onto-another.md) | `feed` and `reprocess` spliced one DADA beam onto another, or dropped it | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | An overlap is read when the files are opened |
| [A476](A476-two-vdif-scans-are-joined.md) | `reprocess` joined separate VDIF scans | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | None |
| [A560](A560-a-change-that-was-heard-late.md) | A gateway that heard a change of layout only when it was repeated kept the samples since the first | with its test | [descriptors.rs](../../crates/gateway/tests/main/descriptors.rs) | None |
| [A411](A411-flags-of-lost-samples.md) | After a give-up, the flags still said that the lost samples had arrived | with its test | [test_after_lost_input.py](../../tests/gateway/test_after_lost_input.py) | More flags are withheld |
| [C462](C462-no-gateway-after-a-give-up.md) | No gateway could start after a give-up | with its test | [test_after_lost_input.py](../../tests/gateway/test_after_lost_input.py) | None |
| [C463](C463-a-standby-exits-at-a-loss.md) | A standby exited if input was missing as it took over | with its test | [test_after_lost_input.py](../../tests/gateway/test_after_lost_input.py) | None |
| [F442](F442-a-slice-that-is-late-everywhere.md) | With `--placed`, a slice that was late at every gateway moved every ten seconds | with its test | [offer.rs](../../crates/client/src/gateway/offer.rs) | None |
| [B424](B424-heaps-of-over-four-seconds.md) | Zeros did not wait for heaps of over 4 s | with its test | [long_heaps.rs](../../crates/gateway/tests/main/long_heaps.rs) | None |
| [A406](A406-a-clock-one-heap-ahead.md) | The first packets of a long heap that was one heap ahead were flagged as real | with its test | [long_heaps.rs](../../crates/gateway/tests/main/long_heaps.rs) | Long heaps are delayed |
| [A409](A409-a-clock-that-an-election-forgot.md) | A gateway that started after an election, with no majority heard, had an unset clock | with its test | [clocks.rs](../../crates/gateway/tests/main/clocks.rs) | Protocol |
| [A413](A413-the-first-votes.md) | A gateway that started while half of the clocks lagged believed those for 0.1 s | with its test | [lagging.rs](../../crates/gateway/tests/main/lagging.rs) | The first frames wait |
| [B422](B422-overload.md) | An overloaded gateway passed a fraction of what it could | with its test | [shedder.rs](../../crates/client/src/gateway/shedder.rs) | Such packets are not counted |
| [F488](F488-no-alert-for-a-filled-slice.md) | No alert fired while a dead gateway's antennas were filled with zeros | with its test | [test_monitoring.py](../../tests/operating/test_monitoring.py) | None |
| [F487](F487-a-link-on-a-silent-network.md) | A gateway took calls on the network of the controller's first address, although that was silent | with its test | [test_host_names.py](../../tests/operating/test_host_names.py) | None |
| [C486](C486-a-buffer-beyond-its-control-group.md) | A gateway's default buffer ignored its control group | with its test | [test_containers.py](../../tests/operating/test_containers.py) | None |
| [B425](B425-a-gap-between-two-gateways.md) | An upgrade lost what was sent while a gateway restarted | with its test | [test_replacing_a_gateway.py](../../tests/gateway/test_replacing_a_gateway.py) | An option |
| [B489](B489-salvage-of-released-input.md) | After an upgrade, `dump --salvage` reached nothing that was sent during the stop | with its test | [test_replacing_a_gateway.py](../../tests/gateway/test_replacing_a_gateway.py) | None |
| [A482](A482-a-guppi-file-of-one-block.md) | `reprocess` did not join a last GUPPI file of one block | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | None |
| [A484](A484-a-line-moves-by-half-a-channel.md) | `reprocess` moved a line by half a channel | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | Some recorders' files need `-D frequency` |
| [A480](A480-resume-after-a-killed-force.md) | `--resume` after a killed `--force` kept the old program's files | with its test | [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py) | None |
| [B623](B623-a-file-under-another-subscription.md) | `read` that continued a file under another subscription threw that one's output away | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | None. A file that an earlier release began takes the first subscription that continues it, since nothing shows its own |
| [A633](A633-an-array-behind-the-zeros.md) | After a fill, Python's `Cluster.feed` shifted its input for good | with its test | [test_python_feed.py](../../tests/clients/test_python_feed.py) | A script that skipped the zeros itself must use `source`. One more commit for an array that meets zeros |
| [C634](C634-a-wrong-array-ends-the-source.md) | `Cluster.feed` with a wrong array ended the running source | with its test | [test_python_feed.py](../../tests/clients/test_python_feed.py) | None |
| [A624](A624-a-flipped-bit-in-salvage.md) | `dump --salvage` merged a flipped bit, and damage hid all later records | with its test | [salvage.rs](../../crates/formats/tests/main/spead/salvage.rs) | A dump computes the checksums |
| [A635](A635-a-full-file-lost-a-contradiction.md) | A full salvage file lost the note that a sender contradicts the layout | with its test | [test_unsound_salvage.py](../../tests/gateway/test_unsound_salvage.py) | The file may pass its limit by about 2 MB |
| [B625](B625-a-burst-between-slow-tokens.md) | `trigger --dump` could not save a burst between two tokens of a slow input | with its test | [test_trigger_of_two_inputs.py](../../tests/clients/test_trigger_of_two_inputs.py) | A slow input's file may have one more token |
| [A631](A631-stokes-v-as-intensity.md) | A DADA beam of Stokes V said `STATE Intensity` | with its test | [test_true_labels.py](../../tests/formats/test_true_labels.py) | None |
| [A632](A632-a-dump-with-another-frequency.md) | A dump of an input with no band had the first input's frequency | with its test | [test_true_labels.py](../../tests/formats/test_true_labels.py) | Such a dump needs `-o FILE.npy` |
| [A626](A626-a-corrected-rate-and-the-start.md) | `reprocess -D sample_rate` left a wrong start | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | None |
| [A627](A627-guppi-before-pktstart.md) | `reprocess` split a GUPPI observation whose first block begins before `PKTSTART` | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | `feed` now checks the time of such files, as it does that of others |
| [F629](F629-a-silent-close.md) | Python's `close`, `with` and `feed` stood still in silence | with its test | [test_python_feed.py](../../tests/clients/test_python_feed.py) | A timer's thread for each such call |
| [F630](F630-no-warning-of-touched-state.md) | Python did not warn of tokens from touched state | with its test | [test_lost_input.py](../../tests/storage/test_lost_input.py) | None |
| [B580](B580-resume-over-a-recording.md) | `reprocess --resume` overwrote a cluster's recording that had taken the place of its own file | with its test | [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py) | An output that was changed or copied is refused, and no longer made again |
| [A581](A581-two-guppi-recordings-are-joined.md) | GUPPI files of another beam or `PKTSTART` were joined, and by `feed` also those of another source | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | Such files need a `feed` each |
| [A405](A405-resume-keeps-stale-files.md) | `reprocess --resume` kept a short or stale output | with its test | [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py) | `--resume` refuses the files of earlier releases. One more sync for each output |
| [A466](A466-withheld-tokens-are-published.md) | `reprocess --on-cluster` published withheld tokens as zeros | with its test | [test_reprocess_resume.py](../../tests/formats/test_reprocess_resume.py) | None |
| [B479](B479-the-file-of-a-forgotten-guest.md) | `read` continued a forgotten guest's file, and threw the new guest's output away | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | One more key in a provenance |
| [B467](B467-a-burst-before-a-withheld-token.md) | The trigger dropped a burst just before a withheld token | with its test | [mod.rs](../../crates/client/src/candidates/mod.rs) | None |
| [F485](F485-two-scans-of-one-source.md) | `reprocess` refused two scans of one source | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | None |
| [F444](F444-a-recording-taken-for-a-pattern.md) | `reprocess` took `{beam}` in a recording's name for the pattern | with its test | [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py) | None |
| [F443](F443-a-refused-stop-counts-too-few.md) | A refused `stop` could state too few unread tokens | with its test | [mod.rs](../../crates/protocol/src/controller/ingest/mod.rs) | While too many nodes are silent, the refusal takes 10 s |
| [B447](B447-given-up-too-soon.md) | `--give-up-after` gave up intact input after a pause of 3 s | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | Input is given up about 3 s later than before, since the time begins when its nodes are marked down |
| [B448](B448-giving-up-expelled-nodes.md) | Giving up expelled nodes in silence | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | Format |
| [B450](B450-give-up-took-any-body.md) | `POST /api/give-up` acted on any body | with its test | [test_http.py](../../tests/operating/test_http.py) | None |
| [C453](C453-late-report-hides-a-loss.md) | Input that was lost before its source reported it was never named | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | The leader gets a tenth more messages than its heartbeats |
| [C454](C454-lost-snapshot-never-named.md) | A snapshot that was lost with replaced nodes was never named | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | None |
| [C455](C455-last-copy-on-a-hung-disk.md) | Input whose last copy was on a hung disk was never missing | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [C461](C461-lost-table-never-named.md) | A lost table was never named | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [B417](B417-readable-blocks-given-up.md) | Blocks were given up that a running node could read | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [C456](C456-record-of-losses-full.md) | Very many lost stretches stopped the run for good | with its test | [losses.rs](../../crates/protocol/src/model/view/losses.rs) | Input that is kept for dumps gives way if the record is full |
| [C457](C457-doubts-outlast-a-give-up.md) | After a give-up, one dead machine needed a person | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [C458](C458-rotten-blocks-still-found.md) | No source opened after rotten blocks were given up | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [C460](C460-source-waits-for-a-deal.md) | After a give-up, a source hung while the source of another slice was away | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [B451](B451-open-frame-restored-once.md) | A source restored its open frame only once | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | One short block for each such source when a node fails |
| [B421](B421-manual-said-to-discard.md) | The manual said that only `stop --discard-unread` goes on after two lost disks | with its test | none | None |
| [F468](F468-a-command-returns-before-it-shows.md) | `fill` and `give-up` returned before the status showed what they did | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [B452](B452-long-sums-beside-a-guest.md) | Once a run had had a guest, one lost frame cost a backlog of long sums | with its test | [test_losses_beside_guests.py](../../tests/storage/test_losses_beside_guests.py) | None |
| [A465](A465-the-reference-of-a-replacement.md) | `reference --losses` gave other bits for a replacement | with its test | [test_losses_beside_guests.py](../../tests/storage/test_losses_beside_guests.py) | A guest that has no tables, or reads another stream than an input, cannot be replayed with its losses |
| [B449](B449-one-host-was-called-safe.md) | Copies on one host were called safe | with its test | [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py) | The alert fires until the other hosts are back, drained or forgotten |
| [A600](A600-a-reader-of-another-output.md) | A reader's tokens were followed back through another output's slice | with its test | [test_unproven_ends.py](../../tests/storage/test_unproven_ends.py) | None |
| [A641](A641-void-after-an-upgrade.md) | After the upgrade, a recording that had passed a loss had its later tokens declared void | with its test | [test_stored_events.py](../../tests/upgrades/test_stored_events.py) | None |
| [C602](C602-a-parted-source-stays-busy.md) | A Python source that had left its `with` block inside a frame was never filled | with its test | [test_after_a_with_block.py](../../tests/ingest/test_after_a_with_block.py) | None |
| [C628](C628-a-source-after-its-with-block.md) | A Python source took no input after its `with` block while no controller led | with its test | [test_after_a_with_block.py](../../tests/ingest/test_after_a_with_block.py) | Dropping it can take 2 s while no controller answers |
| [B419](B419-dealt-frames-were-given-up.md) | `give-up` dropped the samples of frames that had only been dealt | with its test | [test_giving_up.py](../../tests/storage/test_giving_up.py) | None |
| [A261](A261-unheard-acknowledgements-are-written-over.md) | A successor wrote over acknowledged tokens that the leader never heard of | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | Protocol. After two lost disks, a dead source's successor waits for `give-up` |
| [A262](A262-given-up-frames-lengthen-a-stream.md) | Frames that were given up could lengthen a stream | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | None |
| [D432](D432-a-group-took-anybody.md) | A gateway on a multicast group took anybody's packets | with its test | [test_gateway_port.py](../../tests/gateway/test_gateway_port.py) | An option |
| [A483](A483-vdif-at-another-rate.md) | A VDIF station that was faster than `sample_rate` was stored at wrong times | with its test | [test_standing.py](../../tests/gateway/test_standing.py) | None |
| [A410](A410-heaps-that-name-no-antenna.md) | Heaps that named no antenna could be stored under another | with its test | [test_inherited_names.py](../../tests/gateway/test_inherited_names.py) | An option for some senders |
| [A403](A403-open-samples-stayed-real.md) | A lone gateway kept the open samples of a sender that it had just refused | with its test | [test_standing.py](../../tests/gateway/test_standing.py) | None |
| [A402](A402-descriptors-in-part.md) | A sender whose new descriptors came in part was misread | with its test | [test_standing.py](../../tests/gateway/test_standing.py) | A sender is salvaged until it repeats its descriptors |
| [A481](A481-a-refusal-is-forgotten.md) | A drain, or a turn with no link, forgot a refusal | with its test | [test_standing.py](../../tests/gateway/test_standing.py) | One round trip in a gateway's move |
| [A404](A404-fill-after-under-ones.md) | `fill_after` wrote zeros under ones that only the user had fed | with its test | [test_fills_and_own_flags.py](../../tests/ingest/test_fills_and_own_flags.py) | `fill_after` can wait |
| [A478](A478-a-fill-under-ones.md) | A fill put zeros under flags of 1, from Python or before the flags came | with its test | [test_fills_and_own_flags.py](../../tests/ingest/test_fills_and_own_flags.py) | Protocol |
| [B301](B301-a-removal-ends-at-a-lost-block.md) | A plain `remove` could end an output at a lost block | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | None |
| [C263](C263-the-reference-panics-after-a-loss.md) | The reference panicked on some amended runs that lost input | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | None |
| [A446](A446-a-kept-frame-is-shifted.md) | Acknowledged samples of a kept frame were replaced by shifted ones | with its test | [tests.rs](../../crates/protocol/src/client/source/writer/tests.rs) | A source is refused inside a kept frame whose holders are both away |
| [C519](C519-relays-dropped-in-silence.md) | After a burst, acknowledgements stood still for a minute or more | with its test | [copying.rs](../../crates/protocol/src/node/storage/copying.rs) | A late relay may cross twice |
| [C520](C520-relays-behind-repair.md) | Behind a backlog, the death of a home stopped all output | with its test | [copying.rs](../../crates/protocol/src/node/storage/copying.rs) | None |
| [C521](C521-more-slices-than-a-report-holds.md) | The leader gave a supplier more slices than it could report, which ended it | with its test | [test_suppliers.py](../../tests/ingest/test_suppliers.py) | Protocol |
| [C506](C506-a-blocked-supplier.md) | One blocked supplier stopped the stream for good, if none was idle | with its test | [test_suppliers.py](../../tests/ingest/test_suppliers.py) | A fill may come later |
| [C459](C459-a-refusal-ends-every-supplier.md) | While input was missing, one dead supplier ended all the others | with its test | [test_suppliers.py](../../tests/ingest/test_suppliers.py) | `supply` logs what it raised |
| [B418](B418-the-death-of-slurms-script.md) | Under Slurm, the death of the job's script deleted all unread input | with its test | [test_slurm_script.py](../../tests/operating/test_slurm_script.py) | Such a job leaves its folders |
| [C507](C507-slurm-with-export.md) | A Slurm job with `--export` never came up | with its test | [test_slurm_script.py](../../tests/operating/test_slurm_script.py) | None |
| [F508](F508-sbatch-with-mem.md) | `sbatch --mem` was refused with the shipped script | with its test | [test_slurm_script.py](../../tests/operating/test_slurm_script.py) | Name the job's memory |
| [B620](B620-a-filled-slice-stays-zeros.md) | A supplier's slice that had been filled stayed zeros for good | with its test | [test_suppliers.py](../../tests/ingest/test_suppliers.py) | Protocol. Vain tries hold up output |
| [C621](C621-a-fill-ends-the-supplier.md) | The fill of one slice ended the whole supplier | with its test | [test_suppliers.py](../../tests/ingest/test_suppliers.py) | None |
| [C622](C622-a-waiting-thread-keeps-its-slice.md) | After `supply` had raised, a thread that waited in `samples` kept its slice | with its test | [test_suppliers.py](../../tests/ingest/test_suppliers.py) | None |
| [C475](C475-a-drain-with-nobody-to-end-it.md) | One crash during a drain stopped the stream, and an interrupted drain never ended | with its test | [tests.rs](../../crates/protocol/src/controller/steps/membership/tests.rs) | A drain among three nodes is undone if another goes down |
| [C300](C300-a-lost-snapshot-goes-unnoticed.md) | A lost snapshot could go unnoticed | with its test | [lost.rs](../../crates/sim/tests/main/lost.rs) | None |
| [F54](F54-heavy-state-on-slowed-nodes.md) | Output was slow for too long when nodes with heavy state slowed down | with its tests | [output_soon_recovers_when_nodes_with_heavy_state_slow_down](../../crates/sim/examples/drift/tests.rs) | None was seen |
| [C303](C303-a-relay-is-never-asked-for.md) | A source could wait for ever for a relay that it never asked for | with its test | [block.rs](../../crates/protocol/src/client/source/block.rs) | None |
| [B518](B518-a-removal-below-the-floor.md) | A `remove` could delete the run's only snapshot | with its test | [floor.rs](../../crates/sim/tests/main/orders/floor.rs) | None |
| [B471](B471-input-freed-after-a-long-sum.md) | After a long sum, a failed scan's input was freed with no output | with its test | [floor.rs](../../crates/sim/tests/main/orders/floor.rs) | More input is kept, so a mend starts earlier |
| [A469](A469-a-cancelled-scan-passes-its-table-on.md) | A scan that cancelled a queued one ran with default gains | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | What was set for a cancelled scan carries over only with `--carry` |
| [A470](A470-a-handover-drops-borrowed-gains.md) | A handover by `remove` dropped live gains that the main program borrowed | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | Such a `remove` is refused |
| [A510](A510-a-given-table-is-replaced.md) | A queued scan that was given a table computed with another | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | Format: a new section of the control store |
| [A512](A512-the-scan-after-a-mend.md) | The scan after a mend lost the mend's gains | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | None |
| [A513](A513-a-small-array-from-python.md) | A replacement ignored a small array that Python gave its stage | with its test | [test_carried_tables.py](../../tests/guests/test_carried_tables.py) | To replace a program by itself after a `set` needs `carry` or `drop`, as with a large array |
| [A540](A540-live-gains-that-equal-a-default.md) | Live gains were forgotten by a scan that came with the same contents | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | None |
| [A541](A541-a-queued-scan-keeps-a-stale-forebear.md) | A queued scan did not always inherit from the program that came to run before it | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | Such an order may need `--drop` |
| [A542](A542-borrowed-gains-applied-twice.md) | A guest that read the corrected stream could inherit the same gains, and apply them twice | with its test | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | None |
| [B511](B511-a-gap-at-a-handover.md) | Tokens were in neither output when a guest took over the output that it read | with its test | [ends.rs](../../crates/sim/tests/main/orders/ends.rs) | None |
| [A472](A472-an-output-overlaps-its-heir.md) | An output overlapped its heir | with its test | [ends.rs](../../crates/sim/tests/main/orders/ends.rs) | Format: a new kind of amendment |
| [A543](A543-a-long-sum-hides-a-handover.md) | A guest did not become the main program if the last sum reached beyond a queued scan | with its test | [ends.rs](../../crates/sim/tests/main/orders/ends.rs) | None |
| [A516](A516-a-token-of-a-cancelled-scan.md) | A reader got a token of a scan that was then cancelled | with its test | [ends.rs](../../crates/sim/tests/main/orders/ends.rs) | None |
| [A414](A414-a-cut-off-reader-passes-an-end.md) | A reader that was cut off with a node read past its output's end | with its test | [ends.rs](../../crates/sim/tests/main/orders/ends.rs) | Protocol: one more number in each answer and receipt |
| [A514](A514-a-replay-with-other-rates.md) | A replay changed a guest's table at the wrong token | with its test | [test_replayed_guests.py](../../tests/tables/test_replayed_guests.py) | An older history needs `rates` for such a guest |
| [A515](A515-a-stale-first-version.md) | A forgotten scan replayed with a stale table | with its test | [test_replayed_guests.py](../../tests/tables/test_replayed_guests.py) | None |
| [F517](F517-a-forgotten-scan-is-not-replayed.md) | A whole history refused to replay a forgotten scan | with its test | [test_replayed_guests.py](../../tests/tables/test_replayed_guests.py) | None |
| [A473](A473-a-switch-answered-with-another-plan.md) | After a change of leader, `switch` was answered with another order's plan | with its test | [answers.rs](../../crates/sim/tests/main/orders/answers.rs) | Format: a new section of the control store |
| [F474](F474-half-of-an-undo.md) | A new leader undid only half of a switch | with its test | [probation.rs](../../crates/protocol/src/controller/plans/probation.rs) | Format: the same section as for A473 |
| [A544](A544-flags-of-other-samples.md) | A guest could pair samples with the flags of others | with its test | [test_replace.py](../../tests/guests/test_replace.py) | Such a start is refused |
| [C545](C545-a-queued-scan-with-no-version.md) | An update could leave a queued scan with no version of its table | 6b64440b | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | None |
| [A546](A546-a-retired-table-is-dropped.md) | A replacement dropped a live table in silence once its program had retired | 6b64440b | [tables.rs](../../crates/sim/tests/main/orders/tables.rs) | None |
| [A150](A150-removal-before-an-initial-token.md) | A plain `remove` could end an output before an initial token that its reader had | with its test | [endings.rs](../../crates/sim/tests/main/endings.rs) | None |
| [A135](A135-bursts-beside-spikes-and-new-gains.md) | `bursts` gave wrong numbers or false candidates beside spikes, new gains, uneven pulses and few powers | with its tests | [test_bursts_beside_trouble.py](../../tests/programs/test_bursts_beside_trouble.py) | One more fit of the levels for each burst |
| [A130](A130-a-refusal-while-no-controller-runs.md) | A successor with another folder misread a sender that was refused while no controller ran | with its tests | [test_refusal_in_an_outage.py](../../tests/gateway/test_refusal_in_an_outage.py) | Protocol and format. A page of each node's disk for a slice that has refused a sender |
| [A131](A131-ones-that-no-source-has-checked.md) | A user's 1 was taken for some samples that a feed had stored as missing | with its tests | [test_flags_taken_over.py](../../tests/ingest/test_flags_taken_over.py) | Some true ones are refused |
| [A124](A124-replace-dropped-the-calibration.md) | `replace` dropped the tables that had been set live, in silence | with its tests | [test_carried_tables.py](../../tests/guests/test_carried_tables.py) | protocol, format. Some replacements need `--drop` or `--carry` |
| [A117](A117-a-monitor-stays-main-after-forgetting.md) | A monitor stays the main program if the run forgets a scan between a fault and its mend | with its tests | [test_stated_main.py](../../tests/guests/test_stated_main.py) | protocol, format |
| [A119](A119-a-fault-in-the-overlap-of-two-scans.md) | If an output fails while two scans overlap, its mend takes over in place of the next scan | with its tests | [test_mend_and_next_scan.py](../../tests/guests/test_mend_and_next_scan.py) | protocol, format |
| [C118](C118-a-monitor-added-before-the-mend.md) | A best-effort guest that is added at a fault, before the mend, becomes the main program | with its tests | [test_heirs.py](../../tests/guests/test_heirs.py) | protocol, format |
| [C125](C125-a-failed-side-guest-holds-a-queued-scan.md) | A side guest that has failed stops the stream at a handover by `add` and `remove` | with its tests | [test_stated_main.py](../../tests/guests/test_stated_main.py) | A `remove` beside several guests needs `--next` |
| [A111](A111-vdif-heard-before-a-replacement.md) | Frames of VDIF that a gateway took before it heard of a `replace` could be misread | with its tests | [test_unheard_replacement.py](../../tests/gateway/test_unheard_replacement.py) | Input pauses while a change of `unpack` is committed |
| [B74](B74-bursts-in-an-excess-are-missed.md) | Bursts inside an excess of power, or faint beside bright ones, are missed | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | A search needs the stage `bursts`, and more cores |
| [B88](B88-a-wide-burst-is-charged-for-itself.md) | A lone wide burst is charged for its own trial 0, and can be missed | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | A search needs the stage `bursts`, and more cores |
| [B80](B80-a-kill-on-full-disks.md) | On full disks, a kill of the trigger during a sweep loses the burst | with its tests | [test_trigger_faults.py](../../tests/clients/test_trigger_faults.py) | A search needs the stage `bursts`, and more cores |
| [A98](A98-dead-channels-lower-snr.md) | Dead channels that are not masked lower `snr` | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | A search needs the stage `bursts`, and more cores |
| [A97](A97-false-candidates.md) | The trigger gives false or misplaced candidates | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | A search needs the stage `bursts`, and more cores |
| [A102](A102-an-antenna-is-inherited-wrongly.md) | A heap that named no antenna could be stored under another | with its tests | [test_inherited_names.py](../../tests/gateway/test_inherited_names.py) | A sender without descriptors must name its antenna in every heap. One case remains as a limit |
| [A95](A95-unheard-descriptors.md) | A gateway misread senders whose descriptors it had not heard or had forgotten | with its tests | [test_new_senders.py](../../tests/gateway/test_new_senders.py) | Senders without descriptors need `--layout` |
| [B89](B89-a-kill-while-descriptors-are-awaited.md) | A lone gateway that was killed while it waited for descriptors lost up to 2.5 s | with its tests | [test_new_senders.py](../../tests/gateway/test_new_senders.py) | as for A95 |
| [C93](C93-a-small-second-host-joins.md) | A small node of a second host stopped the stream by joining or returning | with its tests | [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py) | All input lies on one host meanwhile |
| [C120](C120-a-small-third-host.md) | With a small third host, the loss of one other host stopped the stream | with its tests | [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py) | as for C93 |
| [C126](C126-kept-input-ends-the-run.md) | With `--keep`, two lost nodes ended a run that needed nothing of theirs | with its tests | [test_lost_input.py](../../tests/storage/test_lost_input.py) |  |
| [C128](C128-a-dump-of-lost-input-hangs.md) | `dump` hung on a block that was lost | with its tests | [test_lost_input.py](../../tests/storage/test_lost_input.py) |  |
| [C129](C129-status-hides-lost-input.md) | `status` hid lost input | with its tests | [test_lost_input.py](../../tests/storage/test_lost_input.py) |  |
| [C370](C370-a-scheduler-that-starts-in-an-election.md) | A scheduler that started while the control store did not answer gave up at once | with its test | [test_start_in_an_outage.py](../../tests/night/test_start_in_an_outage.py) |  |
| [C127](C127-a-small-host-during-a-reboot.md) | A small host came into service while the large one rebooted, and stopped the stream | with its tests | [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py) | as for C93 |
| [C130](C130-two-empty-members-of-etcd.md) | Two empty members of etcd waited, and nothing said what to do | with its test | [test_old_etcd_disk.py](../../tests/control/test_old_etcd_disk.py) | It takes a person's word |
| [C131](C131-a-silent-name-server.md) | One silent name server of two stopped the cluster | with its tests | [test_host_names.py](../../tests/operating/test_host_names.py) | A new process still waits 5 s for the first look-up of each name |
| [C132](C132-a-silent-first-address.md) | A name's second address was never tried | with its tests | [test_host_names.py](../../tests/operating/test_host_names.py) | Such a dial takes 250 ms longer than one whose first address answers |
| [C133](C133-limits-of-control-groups-and-slurm.md) | Limits of cgroup v1 and of Slurm were ignored | with its tests | [test_containers.py](../../tests/operating/test_containers.py) | Nodes that relied on the larger defaults get less |
| [C134](C134-a-node-in-a-container.md) | A node ignored SIGTERM as process 1, and was silent if its name was taken | with its tests | [test_containers.py](../../tests/operating/test_containers.py) | One more message in the protocol |
| [D29](D29-an-unguarded-port-of-etcd.md) | `retune etcd` let an unguarded port for HTTP through | with its tests | [etcd_ports.rs](../../crates/cli/src/etcd_ports.rs) | A port for metrics beyond loopback needs HTTPS and certificates |
| [A123](A123-flags-that-were-fed-ahead.md) | Flags that were fed ahead called a damaged frame real | with its tests | [test_flags_fed_ahead.py](../../tests/ingest/test_flags_fed_ahead.py) | Such a feed, gateway or fill is refused |
| [A89](A89-a-killed-gateways-real-zeros.md) | After a lone gateway was killed, real zeros were flagged as missing | with its tests | [test_real_zeros.py](../../tests/gateway/test_real_zeros.py) | format; a block with a loss is copied once more |
| [A125](A125-calibrate-without-the-delays.md) | `calibrate` set useless gains on a tracking run if it was not given the delays | with its tests | [test_calibrating_while_tracking.py](../../tests/python/test_calibrating_while_tracking.py) | It waits for delays that were just set |
| [A115](A115-a-second-source-zeroes-gains-of-few-antennas.md) | With few antennas and a very bright source, a second source took sound gains away | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | A noisy antenna among three takes `leave_out` |
| [A112](A112-a-blind-majority-sets-the-gains.md) | With a faint source, `calibrate` let a blind majority set the gains | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | Solving takes 3 to 7 times as long with 512 antennas |
| [B94](B94-the-only-copy-of-a-run.md) | A controller that was given `--dir` alone had the only copy of its run | with its tests | [test_only_copy.py](../../tests/control/test_only_copy.py) | It needs `--mirror` or `--no-mirror` |
| [E25](E25-probes-on-very-slow-links.md) | On very slow links, probes held up a frame | with [the guard](../guard.md) | [test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py) | None: no link is probed for a switch |
| [E26](E26-no-probes-during-an-upgrade.md) | At cluster version 29, a switch onto slow links that were unused stalled output | none: no cluster runs at that version now | [test_switches_slow_links.py](../../checks/finds/switches/test_switches_slow_links.py) | The upgrade needs a stop |
| [F53](F53-a-sound-link-is-blamed.md) | A sound plan or a drain was called off | with its tests | [probation.rs](../../crates/sim/tests/main/probation.rs) | A lost race no longer counts by itself |
| [F56](F56-a-reader-of-zeros-cannot-go-back.md) | An 8-bit reader could not go back to d8f0b98b while its file ended in zeros | none: no reader can go back now | none | The upgrade cannot be undone |
| [A127](A127-a-receipt-for-an-overtaken-block.md) | The receipt for a block that had been overtaken could settle its overruled part | with its test | [ingress.rs](../../crates/protocol/src/node/storage/ingress.rs) | None |
| [A128](A128-most-of-the-band-gets-zero.md) | `calibrate` set most of the band to 0 if it barely detected its source | with its test | [test_calibrating_a_faint_source.py](../../tests/python/test_calibrating_a_faint_source.py) | A source in a narrow band is refused |
| [A126](A126-sound-antennas-in-one-group.md) | Sound antennas got no gain if nearly all of them were in one of the solver's groups | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | One more pass over each channel's matrix |
| [A122](A122-a-block-that-is-overruled-in-part.md) | After a source was replaced, a node could compute from samples that its successor had overruled | with its tests | [test_overruled_in_part.py](../../tests/ingest/test_overruled_in_part.py) | Protocol: a receipt has one more number |
| [A123](A123-flags-that-were-fed-ahead.md) | Flags that were fed ahead called a damaged frame real | with its tests | [test_flags_fed_ahead.py](../../tests/ingest/test_flags_fed_ahead.py) | Such a feed, gateway or fill is refused |
| [A89](A89-a-killed-gateways-real-zeros.md) | After a lone gateway was killed, real zeros were flagged as missing | with its tests | [test_real_zeros.py](../../tests/gateway/test_real_zeros.py) | format; a block with a loss is copied once more |
| [A140](A140-a-copy-of-an-early-packet.md) | A delayed copy of an early packet was believed | with its tests | [scripted.rs](../../crates/gateway/tests/main/scripted.rs) | A checksum for each early packet |
| [A141](A141-stragglers-of-a-clock-that-was-put-right.md) | While no controller answered, stragglers of a lagging clock were believed once it was put right | with its tests | [scripted.rs](../../crates/gateway/tests/main/scripted.rs) | None |
| [A142](A142-a-lagging-clock-with-no-controller.md) | While no controller answered, a clock that fell behind and was put right was believed | with its tests | [scripted.rs](../../crates/gateway/tests/main/scripted.rs) | With no controller, a loss after a long delay leaves the samples before it doubted |
| [A143](A143-the-first-reply-of-a-new-leader.md) | The first reply of a new leader widened the clock by the whole outage | with its tests | [scripted.rs](../../crates/gateway/tests/main/scripted.rs) | The clock follows a new leader one report later |
| [A145](A145-a-lagging-clock-beside-a-delay.md) | A lagging clock was believed once the rest of the array was delayed | with its tests | [lagging.rs](../../crates/gateway/tests/main/lagging.rs) | A path with a steady delay stays doubted if the others get it too |
| [A146](A146-half-of-the-clocks.md) | If half of the clocks were wrong alike, they could be believed for good | with its tests | [lagging.rs](../../crates/gateway/tests/main/lagging.rs) | Protocol. The right half is doubted too |
| [B106](B106-a-vote-from-inside-a-burst.md) | The leader kept a vote from inside a burst, and timely heaps were doubted | with its tests | [clocks.rs](../../crates/gateway/tests/main/clocks.rs) | None |
| [B200](B200-a-note-that-no-node-could-read.md) | A source found no handover note while reads failed on every node | with its test | [handovers.rs](../../crates/sim/tests/main/handovers.rs) | A scan may wait for the note |
| [C150](C150-given-up-more-often.md) | A test met a stated limit by chance, and more often than it allowed | with its test | [forgotten.rs](../../crates/sim/tests/main/forgotten.rs) | None |
| [B110](B110-input-freed-with-no-output.md) | The simulator took discarded input for lost | with its tests | [replacements.rs](../../crates/sim/tests/main/replacements.rs) | None |
| [A121](A121-a-lagging-clock-beside-early-heaps.md) | A clock that lagged was believed while the other antennas' heaps looked early | with its tests | [adversary.rs](../../crates/gateway/tests/main/adversary.rs) | A lone antenna that falls behind is salvaged |
| [A120](A120-elections-widen-the-clock.md) | Each change of leader widened the tolerance for a clock that was ahead | with its tests | [adversary.rs](../../crates/gateway/tests/main/adversary.rs) | Protocol |
| [A106](A106-a-clock-ahead-of-a-short-wait.md) | A gateway believed a clock that was up to 0.1 s ahead, even with a shorter `--wait` | with its tests | [test_short_wait.py](../../tests/gateway/test_short_wait.py) |  |
| [B93](B93-repeated-packets-of-long-heaps.md) | Repeated packets of heaps that outlast `--wait` cost timely ones | with its tests | [test_long_heaps.py](../../tests/gateway/test_long_heaps.py) |  |
| [B90](B90-a-wrong-clock-beside-long-heaps.md) | One wrong clock cost the other antennas samples if heaps outlasted `--wait` | with its tests | [test_long_heaps.py](../../tests/gateway/test_long_heaps.py) | Zeros wait for the end of their heap |
| [B63](B63-one-repeated-or-lost-packet-keeps.md) | One repeated or lost packet kept a whole late stretch out of `dump --salvage` | with its tests | [test_late_stretches.py](../../tests/gateway/test_late_stretches.py) | After a loss, the stretch is in a file beside the dump |
| [F61](F61-a-timer-retired-a-needed-plan.md) | A timer retired an old plan that readers behind a backlog still needed | with its tests | [switches.rs](../../crates/sim/tests/main/switches.rs) | A reader leaves a slow plan later |
| [B91](B91-reordered-long-heaps.md) | Reordered packets of heaps that outlast `--wait` missed the stream | with its tests | [scripted.rs](../../crates/gateway/tests/main/scripted.rs) | This fix or B90's made B93 worse |
| [C107](C107-killed-while-creating-the-store.md) | A controller that was killed while it created its store never started again | with its tests | [test_store_at_a_start.py](../../tests/control/test_store_at_a_start.py) | A few more syncs at the first start |
| [A113](A113-weak-antennas-were-taken-for-blind.md) | `solve_gains` gave no gain to weak but sound antennas | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | More blind antennas keep a gain in faint skies |
| [A105](A105-a-wide-burst-gave-two-candidates.md) | The leading edge of a wide burst gave a second candidate | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | A burst that lies on such an edge is taken for it |
| [B83](B83-a-gateway-gave-up-on-paused-nodes.md) | A gateway exited if two nodes paused while it mended flags | with its tests | [test_mended_flags.py](../../tests/gateway/test_mended_flags.py) | None is known |
| [B84](B84-a-pulse-hid-a-wide-burst.md) | A brief pulse hid a wide burst that most beams saw | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | None is known |
| [C108](C108-the-triggers-full-disk-stopped-the-stream.md) | A full disk under the trigger stopped the stream | with its tests | [test_trigger_faults.py](../../tests/clients/test_trigger_faults.py) | While no disk takes the checkpoint, a reboot can lose the bursts under way, which is B80 |
| [C102](C102-a-slow-node-that-rejoins.md) | With the tuner off, a slow node that joins is given state, and output crawls | with its tests | [a_slow_node_that_rejoins_does_not_make_output_crawl](../../crates/sim/tests/main/moves.rs) | on its page |
| [C80](C80-one-slow-link-with-the-tuner.md) | One slow link with the tuner off, or one slow disk, stopped a program with state | with its tests | [test_slow_reads.py](../../tests/storage/test_slow_reads.py) | A paused plan is no longer a frozen baseline beside a node that crawls |
| [E23](E23-probes-held-up-a-frame.md) | The probes of a slow link held up a frame | with its tests | [test_slow_links.py](../../tests/switches/test_slow_links.py) | On slow links a switch is answered up to 8 s later |
| [E22](E22-a-hiccup-during-a-probe.md) | A hiccup of the network during a probe has a sound plan withdrawn | with its tests | [a_hiccup_during_the_probes_has_no_sound_plan_withdrawn](../../crates/sim/tests/main/probation.rs) | A refusal takes one more probe, which may run beside the shadow |
| [C57](C57-small-nodes-at-full-speed.md) | in plain use at full speed, a small node goes beyond its memory | with its tests | [test_small_nodes.py](../../tests/large/test_small_nodes.py) | Small nodes cache fewer blocks, and take more page faults when nearly full |
| [C90](C90-memory-a-gateway-takes-five-times.md) | Memory: a gateway takes five times its `--buffer`, a stored run goes 40% beyond `--memory`, and `run` grows with a VDIF file | with its tests | [test_small_frames.py](../../tests/gateway/test_small_frames.py) | Batches of up to eight spectra with many channels always form beams by panels |
| [D24](D24-memory-under-attack.md) | attacks still take a small node up to a fifth beyond its memory | with its tests | [test_attacks.py](../../tests/large/test_attacks.py) | As for C57 |
| [B82](B82-a-rewritten-block-counts-as-repaired.md) | A block that was written again after a failed read counted as repaired | with its tests | [repair.rs](../../crates/protocol/src/node/storage/repair.rs) | None |
| [C98](C98-last-acknowledgements-of-a-dead-source.md) | The last input of a dead source has no output until its slice is opened again | with its tests | [test_dead_source.py](../../tests/ingest/test_dead_source.py) | One question and one answer for each node in each round, for as long as an open slice has no source |
| [B81](B81-salvage-goes-to-a-replaced-file.md) | Salvage went to a file that had been replaced | with its tests | [test_salvage_file.py](../../tests/gateway/test_salvage_file.py) | Three more calls of `stat` for each batch |
| [A104](A104-two-antennas-got-unequal-gains.md) | With two working antennas, a third one's noise set their gains | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | None is known |
| [C105](C105-the-trigger-waited-for-a-controller.md) | With no controller, the trigger stopped after its next candidate | with its tests | [test_trigger_faults.py](../../tests/clients/test_trigger_faults.py) | A kill just after a candidate is a little likelier to repeat earlier ones |
| [C106](C106-a-dump-waited-for-dead-nodes.md) | `dump` did not return when the nodes were dead | with its tests | [test_trigger_faults.py](../../tests/clients/test_trigger_faults.py) | A `dump` no longer rides out the loss of all nodes, or of both copies, for over 15 s |
| [B75](B75-leading-from-the-older-copy.md) | A controller led from the older copy of its store while the newer failed | with its tests | [test_mirrored_store.py](../../tests/control/test_mirrored_store.py) | After the loss of a copy, `status` has no answer until nodes run |
| [B76](B76-restarts-spread-damage-in-etcd.md) | With no leader, restarts of etcd's members spread one member's damage to all | with its tests | [test_damaged_etcd.py](../../tests/control/test_damaged_etcd.py) | A rejoin reads all records twice from each other voter |
| [B78](B78-a-copys-nodes-join-the-original.md) | `up` on a copy of a folder put the copy's nodes into the running cluster | with its tests | [test_up_on_a_copy.py](../../tests/operating/test_up_on_a_copy.py) | A stranger on one node's port now keeps `up` from starting the others too |
| [C103](C103-a-new-leader-checks-every-program.md) | A run whose programs were slow to check had no leader for that long after each election | with its tests | [test_slow_programs.py](../../tests/control/test_slow_programs.py) | A standby holds the graphs in memory, and reads all records from etcd every 2 s |
| [F38](F38-after-an-upgrade-some-filterbanks-cannot.md) | After an upgrade, some filterbanks could not be continued. A node that was refused said nothing, and spoiled its folder | with its tests | [test_stored_data.py](../../tests/upgrades/test_stored_data.py) | A new node that starts while all controllers still run bccd3e95 must be started again |
| [A103](A103-only-streams-took-detours.md) | A gateway or a trigger that lost its way to the leader missed changes, or hung | with its tests | [test_cut_from_the_leader.py](../../tests/gateway/test_cut_from_the_leader.py) | on its page |
| [A110](A110-two-senders-of-one-antenna.md) | A gateway takes back the wrong samples if two sockets send for one antenna | with its tests | [test_new_senders.py](../../tests/gateway/test_new_senders.py) | Borrowed descriptors no longer spare the first wait of 2.5 s, which widens B89 |
| [A109](A109-real-zeros-in-a-shared-heap.md) | A dead antenna that shares its heaps loses its flags when a gateway is killed | with its tests | [test_real_zeros.py](../../tests/gateway/test_real_zeros.py) | as for A89 |
| [A116](A116-the-mend-of-one-output-displaces-a-scan.md) | The mend of one output takes over in place of the next scan | with its tests | [test_mend_and_next_scan.py](../../tests/guests/test_mend_and_next_scan.py) | None is known |
| [A114](A114-padding-drops-the-packing-of-strays.md) | After a gap is padded, a replacement misreads the samples beyond it | with its tests | [test_beyond_a_gap.py](../../tests/ingest/test_beyond_a_gap.py) | None |
| [A108](A108-a-replacement-misreads-strays.md) | A replacement misreads samples that lie beyond a gap | with its tests | [test_beyond_a_gap.py](../../tests/ingest/test_beyond_a_gap.py) | none |
| [A107](A107-a-doubted-heap-is-split.md) | Jitter lets in the first packets of a long heap whose clock is ahead | with its tests | [scripted.rs](../../crates/gateway/tests/main/scripted.rs) | not measured |
| [B85](B85-a-file-over-samples-beyond-a-gap.md) | A file that followed a killed feed lost the samples that lay on its strays | with its tests | [test_beyond_a_gap.py](../../tests/ingest/test_beyond_a_gap.py) | Gaps must be closed before another file |
| [F48](F48-a-close-leaves-more-flags.md) | `feed --close` during a fill left more flags than samples | with its tests | [test_close_during_a_fill.py](../../tests/ingest/test_close_during_a_fill.py) | on its page |
| [F49](F49-a-moved-history-loses-its-subscription.md) | A follower whose folder was moved did not note its subscription again | with its tests | [test_followers.py](../../tests/tables/test_followers.py) | on its page |
| [A81](A81-a-missing-or-wrong-origin.md) | A missing or wrong `--origin` misplaces samples | with its tests | [test_origins.py](../../tests/gateway/test_origins.py) | Slices with origins of their own need `--own-senders` |
| [A94](A94-a-clock-that-is-ahead-is-believed.md) | A gateway believes a clock that is ahead, with long heaps or no `sample_rate` | with its tests | [test_beliefs.py](../../tests/gateway/test_beliefs.py) | Heaps that outlast `--wait` and are sent as they are sampled reach the stream up to half of `--wait` later, and are copied once more |
| [A100](A100-the-earlier-release-changes-levels.md) | A reader that went back to d8f0b98b changed a beam's levels in mid-file | with its tests | [provenance.rs](../../crates/client/src/recording/provenance.rs) | Such a reader can go back only by naming other files, since d8f0b98b cannot write these correctly |
| [A101](A101-a-replay-ignores-the-runs-rate.md) | A replay ignored the `sample_rate` that a guest had from its run | with its tests | [test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py) | on its page |
| [A96](A96-a-file-fed-during-a-replacement.md) | A replacement that is under way is not compared with files fed meanwhile | with its tests | [test_replaced_unpack.py](../../tests/guests/test_replaced_unpack.py) | on its page |
| [A99](A99-a-queued-scan-never-takes-over.md) | A queued replacement never became the main program if the one before it had ended early | with its tests | [test_queued_scans.py](../../tests/guests/test_queued_scans.py) | on its page |
| [B77](B77-a-late-heir-frees-a-failed-firing.md) | A program that started inside a failed firing freed its input | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | A fault in the last firing of a scan now keeps input until the operator acts, as any other does |
| [C100](C100-a-slow-upload-never-ends.md) | A table whose upload took over 15 s never arrived | with its tests | [test_slow_upload.py](../../tests/tables/test_slow_upload.py) | on its page |
| [F46](F46-a-healthy-reader-is-named-as-late.md) | A healthy reader is named as late while input pauses | with its tests | [test_idle_reader.py](../../tests/operating/test_idle_reader.py) | on its page |
| [F47](F47-a-follower-cannot-go-back.md) | A follower of the history could not go back to d8f0b98b | with its tests | [history.rs](../../crates/formats/src/history.rs) | on its page |
| [C86](C86-one-crash-stops-a-punctual-reader.md) | One crash stopped a punctual reader for a time that grew with another's absence | with its tests | [trailing.rs](../../crates/sim/tests/main/trailing.rs) | While a reader trails, the state crosses the network at most once for each interval between snapshots |
| [B73](B73-old-disk-beside-a-failed-start.md) | An old disk of etcd voted beside a member whose etcd had failed once | with its tests | [test_old_etcd_disk.py](../../tests/control/test_old_etcd_disk.py) | C88 is open again |
| [C99](C99-a-running-member-is-removed.md) | `retune etcd` under a wrong name removed a running member | with its tests | [test_etcd_members.py](../../tests/control/test_etcd_members.py) | A rejoin must reach most other voters |
| [B71](B71-copy-on-a-drained-node.md) | `status` counted a copy on a drained node as a second one | with its tests | [test_copies_on_a_drained_node.py](../../tests/storage/test_copies_on_a_drained_node.py) | None is known |
| [B72](B72-old-disk-beside-a-promotion.md) | An old disk of etcd helped to outvote a member that had just been promoted | with its tests | [test_an_old_disk_does_not_help_to_outvote_a_member_that_was_just_promoted](../../tests/control/test_old_etcd_disk.py) | etcd waits for a person in that case, since the guards cannot tell from the ends of the logs whether the promotion took place |
| [C97](C97-a-source-takes-its-slice-back.md) | A source that had to scan again could take its slice back from its successor | with its tests | [renewal.rs](../../crates/protocol/src/client/source/renewal.rs) | A source that is declared absent while it adopts no longer undoes that by scanning again |
| [F37](F37-on-a-busy-link-blocks-cross.md) | On a busy link, blocks crossed it up to twice. Third copies stayed while a source was away | with its tests | [test_full_uplink.py](../../tests/ingest/test_full_uplink.py) | A source that has lately fallen behind can take 0.7 s longer to turn from a paused worker, if no younger block overtakes |
| [C75](C75-first-plan-stays.md) | An old plan stayed while a reader of state was blocked or away, and `drain` got no answer | with its tests | [test_old_plans.py](../../tests/switches/test_old_plans.py) | A reader that comes back after those 20 s may wait for a replay from the last snapshot |
| [C59](C59-etcd-member-waits-for-a-dead-one.md) | of five members of etcd, one that restarts while another is dead stays out | with its tests | on its page | on its page |
| [F35](F35-status-hides-a-full-store-advises.md) | `status` hides a full store, advises emptying a sound one, and shows an ended member of etcd as up | with its tests | on its page | Just after a member has frozen, a status takes up to 1 s longer |
| [D28](D28-watchers-can-take-all-of-the.md) | Watchers could take all of the dashboard's waterfalls | with its tests | [test_waterfall_seats.py](../../tests/security/test_waterfall_seats.py) | A seventh watcher gets 429 |
| [F39](F39-up-on-a-copy-of-a.md) | `up` on a copy of a folder harmed the running cluster, and three smaller faults | with its tests | [test_up_on_a_copy.py](../../tests/operating/test_up_on_a_copy.py) | None is known |
| [F42](F42-a-firing-within-its-budget-is.md) | A firing within its budget was stopped | with its tests | [test_triangular_loop.py](../../tests/programs/test_triangular_loop.py) | Such inner loops check the budget with each turn |
| [F45](F45-a-machine-whose-clock-was-reset.md) | A machine whose clock was reset could not use its credentials | with its tests | [test_reset_clock.py](../../tests/security/test_reset_clock.py) | None is known |
| [A87](A87-the-time-of-day-misplaces-a-playback.md) | The time of day puts a playback a wrap from its place | with its tests | [test_playbacks.py](../../tests/gateway/test_playbacks.py) | After an outage of over half a wrap, live senders are refused if the time is over 2 s off, or if their first heap happens to look like the stream's very next |
| [A88](A88-a-wrap-is-guessed-without-a-start.md) | With no noted time and no usable `start`, a timestamp's wrap is guessed | with its tests | [test_playbacks.py](../../tests/gateway/test_playbacks.py) | If a wrap is shorter than twice `--longest-gap`, a gateway that starts late needs a true `start` or one of the two flags |
| [A83](A83-a-brief-return-with-few-beams.md) | With one or two beams, a brief return from an outage gives a candidate | with its tests | [test_trigger_candidates.py](../../tests/clients/test_trigger_candidates.py) | A search of one beam misses a real pulse with next to no sweep |
| [A84](A84-masked-channels-lower-snr.md) | Masked channels lower `snr`, so bursts are missed | with its tests | [test_trigger_numbers.py](../../tests/clients/test_trigger_numbers.py) | The trigger judges scores only once it has heard that the masks are final there |
| [A92](A92-sound-gains-of-three-antennas-are-zeroed.md) | Without `integrate`, `solve_gains` zeroes sound gains of three antennas | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | A faint source with few antennas needs `integrate` |
| [B61](B61-bursts-are-missed-after-a-restart.md) | Bursts are missed after a restart, a bright burst or a small rise in gain | with its tests | [test_trigger_candidates.py](../../tests/clients/test_trigger_candidates.py) | There are eight times as many scores, which is 39 MB/s for the whole array |
| [E18](E18-switch-to-fetched-on-slow-links.md) | With rare frames, a switch to `fetched` on slow links stalled for seconds | with its tests | [test_slow_links.py](../../tests/switches/test_slow_links.py) | More plans are refused, and links are probed |
| [E19](E19-at-70-load-a-plan-that.md) | At 70% load, a plan that the links could not carry took over, and stayed | with its tests | [test_slow_links.py](../../tests/switches/test_slow_links.py) | Links are probed, which needs cluster version 30 |
| [A82](A82-a-fill-after-a-killed-feed.md) | A fill after a killed `feed` flags acknowledged samples as missing | with its tests | [test_flags_of_a_killed_source.py](../../tests/ingest/test_flags_of_a_killed_source.py) | Flags get an eighth of the record, at most 512 bytes |
| [A85](A85-a-file-of-another-start.md) | A file whose start differs from the program's gets the program's time | with its tests | [test_contradicting_files.py](../../tests/ingest/test_contradicting_files.py) | A script that feeds several scans to a program with a `start` needs `--relabel` |
| [A91](A91-a-replacement-misreads-a-running-source.md) | A replacement can misread the VDIF of a running gateway or feed | with its tests | [test_replaced_unpack.py](../../tests/guests/test_replaced_unpack.py) | Until the upgrade is finished the record lacks the packing, so only the sources check |
| [A93](A93-an-heir-gets-the-first-frequency.md) | A guest that takes over at its own start gets the first program's frequency | with its tests | [test_inherited_frequency.py](../../tests/guests/test_inherited_frequency.py) | A run can remember one more guest that has left for each that runs |
| [C95](C95-flags-do-not-end-after-padding.md) | A close succeeds, but the flags of a slice that was padded from `.npy` never end | with its tests | [test_padded_close.py](../../tests/ingest/test_padded_close.py) | Such a close waits for two inventory polls more |
| [C96](C96-ended-scans-stay-after-a-loss.md) | After a loss in tight memory, ended scans never left the plan | with its tests | [test_retirement_after_a_loss.py](../../tests/guests/test_retirement_after_a_loss.py) | None is known |
| [C76](C76-output-stops-if-a-source-or.md) | Output stopped if a source, or all clients, lost only their way to the leader | with its tests | [test_detours.py](../../tests/control/test_detours.py) | Two messages, at cluster version 30 |
| [C81](C81-add-replace-and-set-are-neither.md) | `add`, `replace`, `set`, `switch`, `drain` and `submit` were neither done nor refused | with its tests | [test_deadlines.py](../../tests/control/test_deadlines.py) | A request that would have succeeded late must be repeated |
| [A86](A86-a-silence-beside-a-closed-slice.md) | With `--close`, a silence ends the stream before a closed slice's end | with its tests | [test_beside_a_closed_slice.py](../../tests/gateway/test_beside_a_closed_slice.py) | A slice whose digitisers fall silent short of a fed slice's end, with no stop heap, stays open until a person closes it |
| [A90](A90-a-packet-with-the-same-ends.md) | A wrongly stamped packet with the same ends passes for a copy | with its tests | [test_false_copies.py](../../tests/gateway/test_false_copies.py) | Another pass over each packet |
| [C94](C94-full-control-store.md) | A full disk ended a controller with the embedded store | with its tests | [test_full_store.py](../../tests/control/test_full_store.py) | Requests wait while the disk is full |
| [A76](A76-a-fir-with-fewer-taps-than.md) | A `fir` with fewer taps than its step lacked the last token that the manual defines | with its tests | [test_short_filters.py](../../tests/programs/test_short_filters.py) | Such a program is refused until the cluster is at version 30 |
| [A79](A79-replay-of-a-replacement.md) | A history replayed a replacement with the first program's tables | with its tests | [test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py) | Release d8f0b98b cannot read a new history that lists guests |
| [A80](A80-update-of-a-replaced-table.md) | `set` on a replaced program's table succeeded and did nothing | with its tests | [test_tables_after_replace.py](../../tests/guests/test_tables_after_replace.py) | None is known |
| [F40](F40-removing-an-output-drops-a-pinned.md) | Removing an output dropped a pinned plan, and a history dropped a guest whose name came again | with its tests | [test_pinned_plan.py](../../tests/guests/test_pinned_plan.py) | What is left of such a plan is not fused anew |
| [F41](F41-a-best-effort-reader-misses-output.md) | A best-effort reader missed output too soon, and a host on small disks waited for a best-effort guest | with its tests | [test_best_effort_slack.py](../../tests/guests/test_best_effort_slack.py) | On full disks, a best-effort guest with state is evicted sooner |
| [F43](F43-sound-plans-are-withdrawn.md) | One peak of lag withdrew a sound plan | with its tests | [probation.rs](../../crates/sim/tests/main/probation.rs) | 1 of 240 is still called off on a network with uneven delays |
| [D27](D27-names-that-callers-choose-reach-an.md) | Names that callers choose reach an operator's terminal with their escape codes | with its tests | [text.rs](../../crates/cli/src/text.rs) | Speed was not measured |
| [B86](B86-a-viewer-freed-kept-input.md) | A best-effort reader of a failed scan had its kept input freed | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | `status` lists those subscriptions for longer |
| [B87](B87-a-monitor-passed-for-an-heir.md) | A monitor passed for the heir of a scan that failed at its start | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | A side guest that has failed may need a discard |
| [C111](C111-an-outage-let-a-small-host-in.md) | A pause of the only host let a waiting small host in, which stopped the stream | with its tests | [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py) | None is known |
| [C121](C121-a-drain-beside-a-failed-disk.md) | A drain is not undone if another disk has failed, or its file system is full | with its tests | [test_blocked_drain.py](../../tests/storage/test_blocked_drain.py) | Such a drain must be repeated once the disk works |
| [C114](C114-an-offer-was-never-answered.md) | A node dropped a renewed source's offer, and input stopped | with its tests | [writers.rs](../../crates/protocol/src/node/storage/writers.rs) | None |
| [C117](C117-a-monitor-took-the-place-of-a-mend.md) | A monitor became the main program in place of a mend | with its tests | [test_heirs.py](../../tests/guests/test_heirs.py) | A best-effort guest at the fault comes before an older one |
| [C113](C113-an-old-fault-held-the-next-scan.md) | A side guest that had failed long ago held the floor at the next replacement | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | None is known |
| [C124](C124-a-guest-on-packed-input-during-an-upgrade.md) | During an upgrade, a guest on packed input shut out every process of d8f0b98b | with its tests | none since version 29 was dropped | Such a guest waited until the upgrade is finished |
| [F52](F52-two-failed-disks-stayed-in-doubt.md) | Two nodes whose disks failed together stayed in doubt after all their blocks were copied | with its tests | [test_deleted_folder.py](../../tests/storage/test_deleted_folder.py) | One more commit after such a loss |
| [C35](C35-restart-with-too-little-memory.md) | Nodes that restarted with too little memory went beyond it, and kept a large one from taking over | with its tests | [test_small_node.py](../../tests/memory/test_small_node.py) | Protocol and format |
| [B66](B66-a-deleted-folder.md) | A node whose folder was deleted went on acknowledging input | with its tests | [test_deleted_folder.py](../../tests/storage/test_deleted_folder.py) | Two calls of `stat` for each sync |
| [B68](B68-rot-in-the-journal.md) | Rot in a node's journal went unnoticed until a restart | with its tests | [files.rs](../../crates/store/src/tests/files.rs) | Writes wait for four reads or more each second |
| [C77](C77-nodes-with-the-default-disk-on.md) | Nodes with the default `--disk` on one file system, and a late source, stop the stream for good | with its tests | [test_full_file_system.py](../../tests/storage/test_full_file_system.py) | That disk is taken from the start of each run |
| [C87](C87-one-bad-sector-under-an-unacknowledged.md) | One bad sector under an unacknowledged block keeps every source out | with its tests | [quarantine.rs](../../crates/protocol/src/node/storage/quarantine.rs) | The source waits for those ten seconds |
| [A64](A64-an-unset-array-clock-guesses-a.md) | An unset array clock guessed a timestamp's wrap | with its tests | [test_wraps.py](../../tests/gateway/test_wraps.py) | The gateways' time of day must be right to half a wrap |
| [A69](A69-zeros-are-flagged-as-real-and.md) | Zeros were flagged as real, and real samples as missing | with its tests | [test_mended_flags.py](../../tests/gateway/test_mended_flags.py) | None is known |
| [A75](A75-a-dump-holds-half-of-a.md) | A dump held half of a number, and fields such as `(ImX, ReX)` were stored swapped | with its tests | [test_salvaged_dumps.py](../../tests/gateway/test_salvaged_dumps.py) | None is known |
| [B53](B53-with-close-one-digitisers-stop-or.md) | With `--close`, one digitiser's stop or a deaf standby ended the run | with its tests | [test_ends_of_slices.py](../../tests/gateway/test_ends_of_slices.py) | An input of several slices closes 5 s later |
| [B62](B62-right-packets-miss-the-stream-another.md) | Right packets missed the stream | with its tests | [test_standbys_of_slices.py](../../tests/gateway/test_standbys_of_slices.py) | None is known |
| [B79](B79-zeros-before-the-standby-is-asked.md) | A paused or starved gateway wrote zeros before it had asked its standby | with its tests | [test_gateway_pooling.py](../../tests/gateway/test_gateway_pooling.py) | After a pause, zeros come up to `--wait` later |
| [B64](B64-heaps-that-state-their-size-once.md) | `--join-heaps` joined no heap whose later packets leave out its size | with its tests | [test_odd_senders.py](../../tests/gateway/test_odd_senders.py) | None is known |
| [B69](B69-salvage-was-not-synced.md) | The salvage file was synced only when it was closed | with its tests | [test_salvage_file.py](../../tests/gateway/test_salvage_file.py) | The disk is synced for as long as packets are salvaged |
| [C85](C85-with-slices-of-channels-a-deaf.md) | With slices of channels, a deaf gateway was never taken over | with its tests | [test_standbys_of_slices.py](../../tests/gateway/test_standbys_of_slices.py) | None is known |
| [F36](F36-five-kinds-of-ordinary-recording-and.md) | Ordinary recordings and `cf32` descriptors were refused, and a sender of unknown items was not named | with its tests | [test_odd_senders.py](../../tests/gateway/test_odd_senders.py) | None is known |
| [C89](C89-a-slice-cannot-be-dumped-while.md) | A slice cannot be dumped while another has no source. An 8-bit reader of zeros takes quadratic time | with its tests | [test_short_dump.py](../../tests/clients/test_short_dump.py) | on its page |
| [A66](A66-one-lost-frame-or-a-dead.md) | One lost frame or a dead digitiser moves a VDIF file's samples in time, or to another antenna | with its tests | [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py) | Renumbered threads need `--at` |
| [B70](B70-read-confirms-into-a-deleted-file.md) | `read` went on confirming tokens after its file was deleted | with its tests | [test_kept_data.py](../../tests/formats/test_kept_data.py) | One `fstat` for each file at each sync |
| [A73](A73-one-flipped-bit-in-one-member.md) | One flipped bit in one member of etcd changes the output. The control store has no checksums | with its tests | [etcd.rs](../../crates/controller/tests/main/etcd.rs) | One more key of 32 bytes in each commit |
| [A74](A74-nodes-follow-a-control-store-that.md) | Nodes follow a control store that has gone back, after 64 more terms | with its tests | [term_history.rs](../../crates/protocol/src/model/view/term_history.rs) | A node that misses about 280 terms in which other nodes took part is refused, and needs an empty folder |
| [B48](B48-the-loss-of-the-controllers-folder.md) | The loss of the controller's folder leaves all acknowledged input unreadable, with the defaults of `up` | with its tests | [test_mirrored_store.py](../../tests/control/test_mirrored_store.py) | A commit syncs two files, one after the other |
| [C84](C84-one-controller-of-another-release-or.md) | One controller of another release or cluster keeps the others from leading, or from being found | with its tests | [etcd.rs](../../crates/controller/tests/main/etcd.rs) | While one controller is down, a client with wrong credentials learns of them only when its wait for a controller ends |
| [A61](A61-readers-pass-the-end-of-a.md) | Readers passed the end of a replaced or removed output | with its tests | [test_fenced_ends.py](../../tests/guests/test_fenced_ends.py) | `remove` and `replace` take one more commit and poll |
| [A78](A78-fault-beyond-the-end.md) | A sample beyond the end of the stream halted the run | with its tests | [test_fault_beyond_the_end.py](../../tests/ingest/test_fault_beyond_the_end.py) | A fault is named only when the slowest slice has reached it |
| [B50](B50-after-a-replacements-stage-fails-acknowledged.md) | After a replacement's stage failed, acknowledged input was freed with no output | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | A failed scan fills the disks until somebody acts, as a halted run does |
| [B59](B59-a-guest-frees-output-that-is.md) | A guest freed output that was held for the first subscription, and ending the only subscription freed nothing | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | Such a run now waits for a reader of each output |
| [B65](B65-stop-after-a-halt.md) | After a halt, a plain `stop` discarded the next scan's unread output | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | None is known |
| [C91](C91-fault-of-the-last-scan.md) | A late reader of the last scan halted the present one | with its tests | [test_kept_input.py](../../tests/guests/test_kept_input.py) | None is known |
| [A58](A58-options-that-change-in-a-run.md) | A gateway took options that contradicted those of the run's other gateways | with its tests | [test_slice_record.py](../../tests/gateway/test_slice_record.py) | An array of unlike senders needs `--own-senders` |
| [A63](A63-a-slice-forgets-what-it-holds.md) | A slice forgot what it held: files were doubled or skipped, scans were misaligned, and a gateway lost its origin | with its tests | [test_long_series.py](../../tests/ingest/test_long_series.py) | A file is read once more before it is sent |
| [A65](A65-slices-of-different-times-or-rates.md) | Slices of different times or rates were put side by side | with its tests | [test_placing_files.py](../../tests/ingest/test_placing_files.py) | Antennas whose headers give different bands need `--at` |
| [A67](A67-gaps-between-files-are-closed-up.md) | Gaps between files were closed up, and parts were appended backwards | with its tests | [test_placing_files.py](../../tests/ingest/test_placing_files.py) | Filterbanks of one pointing with a gap between them, and short VDIF files of no known rate, need `--at` or `--again` |
| [B60](B60-a-close-or-a-kill-leaves.md) | A close or a kill left acknowledged samples without their flags | with its tests | [test_placing_files.py](../../tests/ingest/test_placing_files.py) | A bare close opens a second source |
| [B67](B67-tokens-after-an-interrupted-close.md) | After Ctrl-C in `close`, tokens were acknowledged that never reached the stream | with its tests | [test_interrupted_source.py](../../tests/ingest/test_interrupted_source.py) | An interrupted close cannot be taken back |
| [C79](C79-a-refused-feed-has-ended-the.md) | A refused `feed` had ended the running source, ended a fill or claimed the slice | with its tests | [test_refused_feed.py](../../tests/ingest/test_refused_feed.py) | A feed asks the controller for its status two or three times more |
| [C83](C83-a-fill-never-comes-or-fails.md) | A fill never came, or failed when half done | with its tests | [test_last_zeros.py](../../tests/ingest/test_last_zeros.py) | None is known |
| [C92](C92-send-overruns-its-timeout.md) | Python's `send` overran its timeout after a killed `feed` | with its tests | [test_interrupted_source.py](../../tests/ingest/test_interrupted_source.py) | None is known |
| [A62](A62-after-replace-packed-samples-are-unpacked.md) | After `replace`, the first program still said what the samples were | with its tests | [test_main_program.py](../../tests/guests/test_main_program.py) | A `.dada` dump across a change of frequency is refused |
| [C82](C82-a-best-effort-reader-gets-the.md) | A best-effort reader got the run's only program evicted | with its tests | [test_last_program.py](../../tests/guests/test_last_program.py) | The source waits for such a program, as it does for a submitted one |
| [A71](A71-snr-is-wrong-after-several-stages.md) | `snr` was wrong after several stages. Outages and sidelobes gave false candidates | with its tests | [test_trigger_snr.py](../../tests/clients/test_trigger_snr.py) | Some programs now need `--noise` |
| [A72](A72-calibrate-gives-a-gain-of-10.md) | `calibrate` gave a gain of 10 to an antenna that was off target | with its tests | [test_calibration.py](../../tests/python/test_calibration.py) | An antenna whose gain would be uncertain by over about 30% gets 0, so a faint source needs a longer `integrate` |
| [B54](B54-the-trigger-gives-up-a-bursts.md) | The trigger gave up a burst's voltages, or released them before it had saved them | with its tests | [test_trigger_dumps.py](../../tests/clients/test_trigger_dumps.py) | Up to about three sweeps of input are held |
| [B55](B55-the-trigger-lists-empty-or-partial.md) | The trigger listed empty or partial files as the dump, or dumped another input | with its tests | [test_trigger_dumps.py](../../tests/clients/test_trigger_dumps.py) | The dumps have longer names |
| [B45](B45-the-rule-of-two-hosts-is.md) | The rule of two hosts is waived for a full link or unequal hosts, so one lost machine loses acknowledged input | with its tests | [test_room_by_host.py](../../tests/storage/test_room_by_host.py) | A slow, full or silent second host holds input up |
| [B47](B47-drain-says-that-a-host-can.md) | `drain` says that a host can be turned off while blocks have both other copies on one host | with its tests | [test_room_by_host.py](../../tests/storage/test_room_by_host.py) | Some drains that used to return are refused |
| [B51](B51-a-lost-hosts-copies-are-never.md) | A lost host's copies are never restored to a new, empty host | with its tests | [repair.rs](../../crates/protocol/src/node/storage/repair.rs) | Such a block can have three copies until it is read, or a candidate has room |
| [B52](B52-a-nodes-restart-raises-the-limit.md) | A node's restart raises the limit on ingress, so a later loss cannot be repaired | with its tests | [test_room_by_host.py](../../tests/storage/test_room_by_host.py) | While there are third copies, packing raises the limit later |
| [C78](C78-a-drain-with-too-little-room.md) | A drain with too little room stops the stream, whether or not it returns | with its tests | [test_room_by_host.py](../../tests/storage/test_room_by_host.py) | Such a drain must be repeated once there is room |
| [A68](A68-dada-files-of-three-instruments-are.md) | DADA files of three instruments are scrambled | with its tests | [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py) | A file with such a `RESOLUTION` and no heaps needs `ORDER T` |
| [A70](A70-labels-are-wrong-a-mirrored-sideband.md) | Labels are wrong: a mirrored sideband, the default frequency, channels as polarisations, a leap second, a pointing | with its tests | [test_true_labels.py](../../tests/formats/test_true_labels.py) | Scripts that feed files under a program's default labels need the `-D` settings, or `--relabel` |
| [B56](B56-an-8-bit-filterbank-of-a.md) | An 8-bit filterbank of a beam that begins late is all 255, and is confirmed | with its tests | [test_kept_data.py](../../tests/formats/test_kept_data.py) | When a beam begins, its zeros are written again with the new levels, at each sync during its first 256 spectra |
| [B57](B57-a-repeated-read-and-demo-overwrite.md) | A repeated `read`, and `demo`, overwrite another file with no `--force` | with its tests | [test_kept_data.py](../../tests/formats/test_kept_data.py) | One more sync at the start of a recording |
| [A60](A60-a-guest-counts-the-time-of.md) | A guest counted the time of tracking from its own start | with its tests | [test_one_clock.py](../../tests/guests/test_one_clock.py) | A guest with `max_delay` is refused until the cluster is at version 30 |
| [B46](B46-false-acknowledgement.md) | A replaced or filled source was told that samples were acknowledged which no node took | with its tests | [test_replaced_source.py](../../tests/ingest/test_replaced_source.py) | None |
| [B49](B49-slurm-controller.md) | Under Slurm, one crash of the controller deleted all input | with its tests | [test_slurm_script.py](../../tests/operating/test_slurm_script.py) | A job whose controller keeps failing holds its machines |
| [B58](B58-healthy-sources-filled.md) | With `fill_after`, healthy sources were replaced by zeros | with its tests | [test_healthy_sources.py](../../tests/ingest/test_healthy_sources.py) | A Python source that stops inside a frame is filled up to 1 s later |
| [A77](A77-multicast-of-another-network.md) | Two gateways with one multicast group on different interfaces stored each other's samples | with its tests | [test_two_networks.py](../../tests/gateway/test_two_networks.py) | IPv6 groups need Linux 4.20 |
| [D26](D26-open-etcd.md) | The shipped etcd let any stranger in | with its tests | [etcd_ports.rs](../../crates/cli/src/etcd_ports.rs) | Sites must make certificates for etcd |
| [C74](C74-no-eviction-shown-after-an-update.md) | The test of an eviction did not stage its case | with its test | [test_a_slow_guest_is_evicted_when_the_host_needs_room_for_a_table](../../tests/guests/test_slow_guest.py) | None |
| [A1](A1-inner-axes.md) | `select`, `split` and `join` along an inner axis delivered other elements, or killed every node | be0a9025 | [test_a_move_along_an_inner_axis_equals_the_reference](../../tests/programs/test_computation.py) | None |
| [A2](A2-ctrl-c-in-a-consumer.md) | Ctrl-C made a Python consumer skip an array | 4f6d33d8 | [test_ctrl_c_makes_no_gap_in_a_consumers_output](../../tests/clients/test_python_edges.py) | None |
| [A3](A3-feed-after-a-fill.md) | A `feed` that began a file after a fill shifted its antennas in time | 4f6d33d8 | [test_a_late_feed_skips_the_part_of_its_file_that_was_filled](../../tests/ingest/test_feeding.py) | A source's note is longer |
| [A4](A4-stale-snapshot.md) | After the last stage with state had left, `drain` hung and the floor could move back | f57b2871 | [the_floor_leaves_its_snapshot_behind_when_the_last_state_has_gone](../../crates/sim/tests/main/names.rs) | None |
| [A5](A5-axis-with-two-lengths.md) | A written stage read and wrote outside its tokens | cc659639 | [test_a_stage_cannot_read_beyond_its_tokens](../../tests/security/test_hostile_stages.py) | Such a stage is refused |
| [A6](A6-removal-changed-the-carry.md) | Removing one output changed the bits of another | f57b2871 | [no_amendment_changes_the_carry_up_to_its_position](../../crates/stages/tests/main/amendments.rs) | None |
| [A7](A7-expired-table-version.md) | A best-effort reader got output made with the wrong version of a table | f57b2871 | [no_task_runs_without_its_versions_when_the_floor_overtakes_a_best_effort_reader](../../crates/sim/tests/main/names.rs) | A check as each task starts; not timed |
| [A8](A8-overruled-blocks.md) | Blocks that were never acknowledged came back, and replaced acknowledged input | 906ac129 | [the_first_seeds_do_not_revive_overruled_blocks_when_both_their_holders_return](../../crates/sim/tests/main/copies.rs) | New format of the control store; protocol |
| [A9](A9-deposed-leader.md) | A deposed leader answered from its old view | 65e11c86 | [a_deposed_leader_gives_new_clients_no_view_and_no_answer](../../crates/sim/tests/main/leaders.rs) | A small commit for each query; no new client while the store hangs; protocol |
| [A10](A10-next-run.md) | `feed`, `read` and `set` acted on the next run | 65e11c86 | [test_a_feed_does_not_put_its_samples_into_the_next_run](../../tests/control/test_own_run.py) | One more query as a command starts |
| [A11](A11-two-dumps.md) | Two dumps of one moment mixed their samples, and a dump overwrote a file | ba7fcf7a | [test_two_dumps_of_one_moment_do_not_mix_their_samples](../../tests/formats/test_recordings.py) | A dump that is killed leaves its draft |
| [A12](A12-labels.md) | Labels and headers had wrong frequencies, times and bandwidths | 4f6d33d8, 3009d354 | [test_a_pulse_is_labelled_with_its_own_time](../../tests/formats/test_labels.py) | Some outputs have no frequencies, and so no `.fil` or `.dada` |
| [A13](A13-python-changes-a-program.md) | Python silently changed a program | 5c3b3c7c, 2b321b84 | [test_two_functions_of_one_name_are_kept_apart_or_refused](../../tests/clients/test_python_edges.py) | Stages whose names clash are refused |
| [A14](A14-dada-inside-a-sample.md) | A DADA file that began inside a sample was fed with its antennas rotated | 4f6d33d8 | [test_a_dada_file_that_begins_inside_a_sample_does_not_swap_antennas](../../tests/ingest/test_feeding.py) | None |
| [A15](A15-flags-after-a-fill.md) | After a fill, real samples were flagged as zeros | fad7ba9a | [test_flags_agree_with_the_samples_after_a_fill](../../tests/gateway/test_gateways.py) | One more survey for a fill of flags |
| [A16](A16-same-checksum.md) | Other bytes with the same CRC-32C replaced acknowledged samples | 906ac129 | [other_bytes_with_the_same_checksum_replace_no_block_in_memory_or_on_disk](../../crates/protocol/src/node/storage/block_index.rs) | A block that is sent again is fetched and compared; not timed |
| [A17](A17-short-dump.md) | A dump to the newest sample lacked acknowledged samples, and reported success | 6b41584b | [test_a_dump_reaches_the_newest_acknowledged_sample](../../tests/clients/test_newest_sample.py) | Such a dump begins 0.1 s later, and needs all nodes but one; protocol |
| [A18](A18-guest-between-two-tokens.md) | A guest that started between two tokens took a table's new version one token late | f57b2871 | [a_guest_takes_a_version_at_the_same_token_as_its_host_wherever_it_starts](../../crates/stages/tests/main/amendments.rs) | Such a guest has other bits next to an update |
| [A19](A19-retired-output-grew.md) | A removed output grew when it was retired | f57b2871 | [retirement_changes_no_count](../../crates/stages/tests/main/amendments.rs) | None to speak of |
| [A20](A20-planted-blocks.md) | A caller with `feed` could plant other bytes for acknowledged input on a node that did not hold it | c572d8d9 | [test_a_source_cannot_plant_other_samples_beside_acknowledged_ones](../../tests/security/test_feed_right.py) | 160 more bytes of messages for each block; protocol |
| [A21](A21-gateways-of-two-inputs.md) | Gateways of different inputs pooled each other's samples | 46730af0 | [test_a_dead_antenna_is_not_given_the_samples_of_another_input](../../tests/gateway/test_gateway_inputs.py) | Protocol |
| [A22](A22-two-faced-source.md) | A hostile source could give two contents to tokens that it wrote itself | 494e7531, 30dd7fb1 | [test_a_source_cannot_give_two_pairs_of_nodes_two_contents](../../tests/security/test_feed_right.py) | For sources that are no members, a round trip and a hash for each block, and a wait after two faults; protocol and format |
| [A23](A23-dada-across-feeds.md) | A later feed doubled or skipped samples of a DADA observation | ca21799f | [test_a_later_feed_neither_doubles_nor_skips_samples_of_an_observation](../../tests/ingest/test_feeding.py) | A longer note; files that do not continue each other need `--at` or `--again` |
| [A24](A24-complex-arguments.md) | Python turned complex arguments into pairs of real numbers, and the reverse | 0bd1dc8b | [test_a_complex_number_is_not_taken_for_two_real_ones](../../tests/clients/test_python_arguments.py) | Two numbers given to `delayed` are always two tokens |
| [A25](A25-store-gone-back-by-a-moment.md) | Restarted nodes followed a control store that had gone back by up to 5 s | f4a54dd1 | [test_a_store_that_has_gone_back_by_a_moment_is_refused](../../tests/storage/test_rolled_back.py) | Two more syncs on each node for each change that bears on output; with a live table and slow syncs, later acknowledgements |
| [A26](A26-reopened-source.md) | A reopened Python source said that nothing was acknowledged | ff835b1e | [test_a_reopened_source_knows_what_is_acknowledged](../../tests/clients/test_python_edges.py) | None |
| [A27](A27-dada-endian-and-sideband.md) | A DADA header's `ENDIAN` and a negative `BW` were ignored | 3dee0b86 | [values_in_another_byte_order_are_refused](../../crates/formats/tests/main/dada.rs) | Such files must be rewritten |
| [A28](A28-digest-of-a-slice.md) | Small files of a slice were taken for one another | 3dee0b86 | [small_files_of_a_slice_of_a_large_token_are_told_apart](../../crates/client/src/samples.rs) | A large file of whole tokens is read once more if its slice has under 64 MiB |
| [A29](A29-heap-of-two-lives.md) | A heap that was kept through a pause was completed with another heap's packets | 71680797, df967767 | [test_a_digitiser_that_restarts_inside_a_heap_makes_no_heap_of_two](../../tests/gateway/test_gateway_packets.py) | A part of B29 is open again |
| [A30](A30-restart-in-a-gateways-pause.md) | A gateway that was paused while a digitiser restarted made one heap of two | ada5258a, 037b72fa | [test_a_digitiser_that_restarts_inside_a_heap_makes_no_heap_of_two](../../tests/gateway/test_gateway_packets.py) | A sender whose heaps take several packets must repeat its item pointers in each |
| [A31](A31-stray-freed-before-it-was-compared.md) | A source's other bytes were acknowledged for input that had been released | 086a728f | [test_other_bytes_for_released_tokens_are_not_acknowledged](../../tests/ingest/test_released.py) | `feed --at` refuses an honest repeat of released samples too |
| [A32](A32-antenna-named-once.md) | An antenna that was named only once had its samples stored under antenna 0 | b4f48413 | [a_lost_heap_may_have_named_another_antenna](../../crates/formats/tests/main/spead/naming.rs) | Such a sender is salvaged from its first lost heap on |
| [A33](A33-descriptors-ignored.md) | Samples were misread although their descriptors said what they were | b4f48413 | [a_type_is_taken_only_if_its_bytes_mean_what_they_would_without_it](../../crates/formats/tests/main/spead/descriptors.rs) | A new sender with no descriptors is held for 0.1 s |
| [A34](A34-clock-that-ran-ahead.md) | A digitiser's clock ran ahead for a while, and its samples were stored at the wrong time as real | ada5258a, 037b72fa | [one_clock_of_eight_that_runs_3_s_ahead_for_2_s_gives_no_wrong_sample](../../crates/gateway/tests/main/staged.rs) | The program must state its true `sample_rate` |
| [A35](A35-dada-keys-ignored.md) | DADA keys that change the samples or their times were ignored | d4c72d00 | [test_foreign_files.py](../../tests/formats/test_foreign_files.py) | Headers that contradict themselves must be corrected |
| [A36](A36-dada-headers-misread.md) | dspsr and baseband would misread the DADA headers that retune wrote | d4c72d00 | [test_headers.py](../../tests/formats/test_headers.py) | Scripts that read `UTC_START` must add `PICOSECONDS` |
| [A37](A37-tracker-units.md) | `Tracker` dropped units | d4c72d00 | [test_tracker_units.py](../../tests/formats/test_tracker_units.py) | None |
| [A38](A38-frequency-of-a-guest.md) | A guest's files had its host's frequencies | d4c72d00 | [test_headers.py](../../tests/formats/test_headers.py) | A guest whose `-D` settings contradict the run is refused |
| [A39](A39-clock-that-slipped-back.md) | Samples of a clock that had slipped back were stored at the wrong time | a191d52f, 5477d54c | [a_clock_that_slipped_back_gets_nothing_into_frames_that_an_outage_keeps_open](../../crates/gateway/tests/main/staged.rs) | A digitiser whose packets all trail by over `--wait` is salvaged, and `dump --salvage` leaves it out |
| [A40](A40-descriptors-bound-one-gateway.md) | A sender that one gateway refused was misread by the next | 2bfe250f | [test_shared_refusals.py](../../tests/gateway/test_shared_refusals.py) | A sender that is mended while no gateway listens must send its descriptors again |
| [A41](A41-defaults-of-a-guest.md) | A guest's defaults overruled its host's settings | d2d15e11 | [test_a_guests_defaults_yield_to_its_hosts_settings](../../tests/formats/test_headers.py) | None |
| [A42](A42-tracker-timedelta.md) | `Tracker` dropped the unit of a `timedelta64` | 66be21bf | [test_tracker_units.py](../../tests/formats/test_tracker_units.py) | None |
| [A43](A43-clock-ahead-on-a-delayed-path.md) | A clock that was ahead was believed if its path was delayed by more | ee3547e6 | [a_clock_that_is_ahead_on_a_delayed_path_does_not_vouch_for_its_overdue_packets](../../crates/gateway/tests/main/staged.rs) | Overdue packets are placed 0.4 s later |
| [A44](A44-refusal-by-antenna-ends-at-a-restart.md) | A refusal by antenna ended when its gateway restarted alone | a0d99b41 | [test_a_refusal_by_antenna_outlives_a_restart](../../tests/gateway/test_shared_refusals.py) | A mended sender on a new port needs sound descriptors, or the saved refusals deleted |
| [A45](A45-overdue-packets-of-a-wrong-clock.md) | Overdue packets of a wrong clock were believed in holes, after reordering, and after a pause | with its test | [no_seed_breaks_an_invariant_on_delayed_paths](../../crates/gateway/tests/main/adversary.rs) | Stragglers over `--wait` late are placed 0.4 s later |
| [A46](A46-lagging-clock-heard-alone.md) | A clock that was behind was believed whenever it was heard alone | with its test | [a_clock_that_is_known_to_be_behind_is_not_believed_while_the_others_are_silent_or_held](../../crates/gateway/tests/main/staged.rs) | A path that is always over `--wait` slow stays in doubt while the others are silent |
| [A47](A47-freed-input-and-a-store-gone-back.md) | Freed input got a second content if the control store went back by under 5 s | with its test | [test_freed_input_gets_no_second_content_from_a_store_that_has_gone_back](../../tests/storage/test_rolled_back.py) | Up to 50 bytes of each leaf of the journal |
| [A48](A48-packed-samples-unpacked-wrongly.md) | Packed samples were unpacked against what their headers said | with its test | [test_vdif_is_refused_if_the_program_would_unpack_it_wrongly](../../tests/formats/test_recorded_edges.py) | None |
| [A49](A49-slices-begin-at-different-times.md) | Files that began at different times were fed side by side | with its test | [test_stations_whose_files_begin_at_different_times_are_not_put_side_by_side](../../tests/formats/test_recorded_edges.py) | Such files now need `--at 0` |
| [A56](A56-later-scans-shifted.md) | Later scans of different times were fed side by side | with its test | [test_a_scan_is_not_shifted_because_the_one_before_was_short](../../tests/formats/test_scans.py) | Such files now need `--at` |
| [A50](A50-forgotten-origin-or-step.md) | A gateway guessed a forgotten `--origin` or `--timestamp-step` | with its test | [test_a_forgotten_origin_or_step_is_refused](../../tests/gateway/test_layout_edges.py) | Beside another origin, 0 must be given |
| [A51](A51-descriptor-of-the-channel.md) | The descriptor of a heap's first channel was ignored | with its test | [test_an_engine_that_describes_its_channel_as_little_endian_is_refused](../../tests/gateway/test_layout_edges.py) | None |
| [A52](A52-band-checked-only-by-feed.md) | Only `feed` checked headers against the declared band | with its test | [test_commands_with_no_cluster_check_files_against_the_declared_band](../../tests/formats/test_recorded_edges.py) | None |
| [A53](A53-fill-inside-a-frame.md) | A VDIF frame that ended in a recorder's fill pattern was flagged as real | with its test | [test_every_frame_that_a_recorder_has_filled_is_flagged](../../tests/formats/test_recorded_edges.py) | A second small read for each large frame |
| [A54](A54-repeated-sign-of-a-wrong-clock.md) | A repeated packet cleared a wrong clock during a silence | with its test | [a_sign_of_a_wrong_clock_outlasts_a_silence_although_the_network_repeats_it](../../crates/gateway/src/ledger.rs) | None |
| [A55](A55-fill-at-a-gateway-or-within-a-frame.md) | A recorder's fill was flagged as real by a gateway, and in the middle of a file's frame | with its test | [test_frames_that_a_recorder_has_filled_are_flagged_and_salvaged](../../tests/gateway/test_fill_pattern.py) | VDIF files are read twice |
| [A57](A57-narrow-timestamps-after-a-restart.md) | A gateway that had missed the descriptors placed 32-bit timestamps one wrap early | with its test | [test_narrow_timestamps_that_have_wrapped_are_not_placed_until_they_are_described](../../tests/gateway/test_described_items.py) | Flagged zeros until descriptors come |
| [A59](A59-imaginary-part-first.md) | Samples that were described as (im, re) were stored with their parts swapped | with its test | [test_samples_that_are_described_with_the_imaginary_part_first_are_refused](../../tests/gateway/test_described_items.py) | None |
| [B1](B1-restarted-read.md) | Restarting `read` cut confirmed output off `.fil` and `.dada` files | ba7fcf7a | [test_a_filterbank_reader_that_is_restarted_at_once_goes_on](../../tests/formats/test_recordings.py) | Two more syncs, five times a second |
| [B2](B2-bad-disks.md) | A dead, hung or full disk under a live process was never made good | 6a2aeefe | [test_a_backlog_is_worked_off_beside_a_disk_that_hangs](../../tests/storage/test_backlog_on_hung_disk.py) | A disk that hangs for over 7 s causes a repair and two switches; protocol |
| [B3](B3-fill-of-a-healthy-source.md) | With `fill_after`, healthy sources were replaced by zeros | 6f592422 | [test_a_source_that_keeps_up_is_not_filled](../../tests/ingest/test_fill_of_a_live_source.py) | A fill begins some tenths of a second later; protocol |
| [B4](B4-plain-stop-and-remove.md) | A plain `stop` or `remove` discarded acknowledged, unread data | 6f592422 | [test_stop_spares_unread_output_just_after_a_change_of_leader](../../tests/control/test_new_leader.py) | A plain `stop` or `remove` takes up to 0.1 s longer, and needs all nodes but one |
| [B5](B5-one-host.md) | Both copies ended up on one host although another had room | 906ac129 | [test_a_drain_leaves_the_copies_on_two_hosts](../../tests/storage/test_hosts.py) | Some blocks are copied once more |
| [B6](B6-surplus-copies.md) | Copies beyond the second were never freed | 906ac129 | [test_lost_copies_are_restored_after_other_nodes_have_paused](../../tests/storage/test_room.py) | Two reads for each copy that is freed; protocol |
| [B7](B7-early-end.md) | A caller with only `feed` could free all unread, acknowledged input | 6f592422, c572d8d9 | [test_a_source_cannot_discard_acknowledged_input](../../tests/security/test_feed_right.py) | Closing or reopening a source takes 50 ms and a round trip longer |
| [B8](B8-drain.md) | `drain` returned while the node had a copy that mattered, and a drained node put itself back in service | 906ac129, 1bc90d67 | [test_a_drained_node_is_not_one_of_the_two_copies](../../tests/storage/test_drain.py) | A drain takes one more commit, and a draining node no longer stands in for a lost one |
| [B9](B9-background-check.md) | The documented background check of blocks did not exist | 6a2aeefe | [test_a_rotten_copy_is_found_before_it_is_the_last](../../tests/storage/test_bit_rot.py) | Each node reads up to 8 MB a second |
| [B10](B10-wrong-checksums-at-a-restart.md) | Three seconds of wrong checksums at a restart lost the whole backlog | 442d25ae, 76592e4b | [test_a_backlog_survives_three_seconds_of_wrong_checksums_at_a_restart](../../tests/storage/test_garbled_restart.py) | An acknowledgement waits for two syncs |
| [B11](B11-freed-savings.md) | The limit counted room that freed input had saved | 906ac129 | [test_room_that_freed_input_had_saved_is_not_offered_again](../../tests/storage/test_room.py) | One more number in each heartbeat |
| [B12](B12-late-requests.md) | A `stop` or `submit` that was given up acted much later | 65e11c86, 7d29fc72 | [a_request_that_was_held_up_until_its_client_gave_up_does_not_act](../../crates/protocol/src/controller/callers/leases.rs) | A request needs a round trip of under about 5 s; protocol |
| [B13](B13-deaf-gateway.md) | A deaf gateway wrote zeros for ever, while its standby heard everything | fad7ba9a | [test_a_standby_takes_over_from_a_gateway_that_never_heard_its_digitisers](../../tests/gateway/test_gateways.py) | That of B22 |
| [B14](B14-mistaken-takeover.md) | A mistaken takeover wrote zeros over samples that the other gateway held | fad7ba9a | [test_a_takeover_by_mistake_keeps_what_the_active_gateway_had_heard](../../tests/gateway/test_gateways.py) | That of B22 |
| [B15](B15-wrong-clock.md) | One digitiser with a wrong clock zeroed all the others | 3fef371a | [test_one_digitiser_with_a_wrong_clock_does_not_cost_the_others_their_samples](../../tests/gateway/test_wrong_clocks.py) | With under half of the digitisers left, output waits for up to a minute after an outage |
| [B16](B16-timestamp-wrap.md) | When a 40-bit timestamp wrapped, every later heap was dropped as late | 3fef371a | [test_timestamps_of_40_bits_may_wrap](../../tests/gateway/test_gateways.py) | None |
| [B17](B17-old-stop-heap.md) | One old stop heap ended the run at the next pause | 3fef371a | [test_an_old_stop_heap_does_not_end_the_stream_at_a_later_hiccup](../../tests/gateway/test_gateways.py) | A stream ends 5 s later if only some senders say stop |
| [B18](B18-followed-history.md) | `tables --save --follow` stopped when the first slice closed | 4f6d33d8 | [test_a_followed_history_replays_the_run](../../tests/tables/test_history.py) | None |
| [B19](B19-force-and-locks.md) | `--force` overwrote a file that a `read` was writing | ba7fcf7a | [test_no_flag_overwrites_any_file_that_a_read_is_writing](../../tests/formats/test_recordings.py) | `dump --force` needs leave to write the old file |
| [B20](B20-failing-last-reader.md) | A guest's fault halted the whole run if the guest was an input's last reader | f57b2871, 60cca78a | [a_guest_that_fails_harms_only_itself_even_as_the_last_reader_of_an_input](../../crates/sim/tests/main/names.rs) | With no output left, input is kept until the disks are full |
| [B21](B21-old-etcd-disk.md) | A member of etcd with an old disk voted at once, and an update that had returned was lost | 5668a31f | [test_a_member_that_restarts_while_another_is_away_does_not_vote_away_an_update](../../tests/control/test_old_etcd_disk.py) | Each restart of a member is a rejoin, and waits if another is away; one more port |
| [B22](B22-gateways-pool-samples.md) | A gateway wrote zeros for heaps that its standby had | fad7ba9a | [test_a_short_pause_that_overflows_the_active_gateways_socket_loses_nothing](../../tests/gateway/test_gateway_pooling.py) | Output waits for the standby at each missed heap; protocol |
| [B23](B23-flushed-tokens.md) | A doubt could clear, or a drain return, while flushed tokens were on one node | 906ac129 | [flushed_tokens_are_not_repaired_by_a_longer_block_that_only_this_node_has](../../crates/protocol/src/node/storage/repair.rs) | A doubt or a drain can wait for one more block |
| [B24](B24-silent-standby.md) | A standby that is silent for long cannot supply what only it has heard | ada5258a, 037b72fa | [test_a_standby_that_is_paused_salvages_what_only_it_has_heard](../../tests/gateway/test_gateway_pooling.py) | A standby that is silent for longer than `--wait` salvages what it used to supply, so those samples miss the live beams |
| [B25](B25-a-neighbours-wrong-clock.md) | A silent slice followed a neighbour whose only digitiser had a wrong clock | ada5258a, 037b72fa | [test_a_slice_does_not_follow_a_wrong_clock_whose_gateway_is_short_of_room](../../tests/gateway/test_wrong_clocks.py) | Until a majority has been heard, output trails by as much as the first timestamps lay beyond the origin |
| [B26](B26-crowded-buffer.md) | A gateway whose buffer was nearly full wrote zeros for what its standby held | bde5f724 | [test_a_gateway_with_a_crowded_buffer_writes_no_zeros_for_what_its_standby_holds](../../tests/gateway/test_gateway_pooling.py) | A standby takes over when it is 2 MiB ahead, and not 128 KiB |
| [B27](B27-gap-at-a-replacement.md) | Replacing a stage left tokens in neither output | f57b2871 | [test_a_guest_takes_over_from_a_stage_that_peeks_without_a_gap](../../tests/guests/test_guest_programs.py) | Such a `remove` ends a little later than was asked |
| [B28](B28-a-host-that-was-out.md) | Input that came while a host was out stayed on one host, and `status` was all clear | 15d03a86 | [test_input_that_came_while_a_host_was_out_spreads_to_it_before_status_is_clear](../../tests/storage/test_hosts.py) | A host that returns gets a copy of the backlog |
| [B29](B29-heaps-given-up-early.md) | A gateway threw away heaps that came whole and in time | ada5258a, 037b72fa | [test_a_heap_that_comes_whole_and_in_time_is_kept](../../tests/gateway/test_gateway_packets.py) | A sender whose heaps take several packets must repeat its item pointers in each |
| [B30](B30-follower-lost-versions.md) | `tables --save --follow` lost versions, with no fault or when it was paused | f60dee58 | [test_a_follower_that_is_paused_throughout_a_stop_gets_all_versions](../../tests/tables/test_followers.py) | A dead follower holds up updates and a plain `stop` |
| [B31](B31-fill-of-a-source-in-step.md) | With `fill_after`, a source that was in step with a sparse input was replaced by zeros | 71577551 | [test_sources_that_rest_in_step_are_not_filled](../../tests/ingest/test_sparse_inputs.py) | Beside only a sparse source, zeros come a period at a time |
| [B32](B32-backup-of-a-running-node.md) | A node that was restored from a backup counted blocks that it did not have | 98fda4cf | [test_blocks_that_a_backup_lists_but_lacks_are_not_counted_as_copies](../../tests/storage/test_backup.py) | A node reads its whole backlog before it joins |
| [B33](B33-ending-in-doubt.md) | A gateway that ended while it doubted a jump dropped the samples beyond it | 57cd416c, 058f2b07 | [test_a_gateway_that_ends_while_it_doubts_a_jump_loses_nothing](../../tests/gateway/test_gateway_packets.py) | Such a gateway takes up to a minute longer to stop |
| [B34](B34-last-copies-after-two-losses.md) | `forget` and `status` overlooked the node with the last copies | 3b25c82c, 72f8a27e, b99956d6 | [test_forget_refuses_a_node_whose_partner_is_only_silent](../../tests/storage/test_second_loss.py) | Plain `forget` waits for the repair, or is refused; `status` stays unclear after two losses |
| [B35](B35-keep-after-a-pause.md) | `--keep` released all that it kept when input resumed after a pause | effb2e17 | [what_was_kept_outlasts_a_pause_and_is_then_released_at_the_usual_pace](../../crates/protocol/src/controller/progress/trail.rs) | A source with gaps of over 250 ms has more kept, within the same half of the disks |
| [B36](B36-start-beyond-the-end.md) | A `start` beyond the end of an output confirmed all of it | ff835b1e | [test_a_start_beyond_the_end_is_refused_and_confirms_nothing](../../tests/clients/test_python_edges.py) | None |
| [B37](B37-last-heaps-of-a-survivor.md) | After one of two digitisers had died, a gateway that ended dropped the other's last heaps | ada5258a, 037b72fa | [b37_the_last_heaps_are_stored_if_digitisers_stop_in_turn_after_a_long_stall](../../crates/gateway/tests/main/staged.rs) | None |
| [B38](B38-strays-at-a-stop.md) | A gateway that was stopped believed stray heaps, and its successor found all digitisers late | ada5258a, 037b72fa | [test_two_strays_before_a_restart_cost_the_others_nothing](../../tests/gateway/test_gateway_packets.py) | Under an unset clock, right heaps that are far ahead go to the salvage file at a signal |
| [B39](B39-number-used-again.md) | A heap whose number had just been used was dropped, and no count showed it | ada5258a, 037b72fa | [test_a_digitiser_that_restarts_inside_a_heap_makes_no_heap_of_two](../../tests/gateway/test_gateway_packets.py) | None |
| [B40](B40-heaps-with-no-size.md) | Heaps that did not state their size were all lost | b4f48413 | [test_a_heap_need_not_state_its_size](../../tests/gateway/test_senders.py) | None |
| [B41](B41-heaps-of-unknown-items.md) | Heaps with none of the expected items vanished, with every count at zero | b4f48413 | [test_heaps_with_none_of_the_expected_items_are_counted_and_salvaged](../../tests/gateway/test_senders.py) | They take room in the salvage file |
| [B42](B42-salvage-never-resumed.md) | Salvage never resumed after trouble with its file | b3365065 | [test_salvage_goes_on_once_a_full_disk_has_room](../../tests/gateway/test_salvage_file.py) | None |
| [B43](B43-hangup-lost-the-buffer.md) | A closed terminal lost a gateway's buffer | 3061a510 | [test_a_closed_terminal_loses_no_sample](../../tests/gateway/test_hangup.py) | None |
| [B44](B44-standby-drops-slipped-clock.md) | A standby dropped the samples of a clock that had slipped back | with its test | [a_standby_salvages_what_only_it_hears_of_a_clock_that_has_slipped_back](../../crates/gateway/tests/main/staged.rs) | A standby whose path trails by over `--wait` salvages what it hears |
| [C1](C1-retired-stage-returned.md) | After outputs were removed one by one, every node aborted at the next plan | f57b2871, 632be86d | [test_the_nodes_survive_a_switch_after_outputs_were_removed_one_by_one](../../tests/guests/test_retired_stage.py) | One node's panic refuses a plan; protocol |
| [C2](C2-dead-logs.md) | A log that could not be written killed controllers, nodes and gateways | ba7fcf7a, 5bac4baa | [test_a_controller_outlives_its_log](../../tests/clients/test_logging.py) | Lines of a log can be lost |
| [C3](C3-abandoned-upload.md) | One abandoned upload of a table made a later `set` stop output | f57b2871 | [tables_that_are_never_uploaded_do_not_hold_up_later_updates](../../crates/sim/tests/main/names.rs) | An upload that is left for 30 s must be repeated |
| [C4](C4-needs-of-disk.md) | Needs of disk were measured before delays and held tokens had grown | ce552b8c | [test_an_echo_that_the_disks_cannot_hold_is_refused](../../tests/programs/test_delays.py) | Less room for a backlog beside large snapshots |
| [C5](C5-default-disk-allowance.md) | With no `--disk`, a restart shrank the allowance below what the node held | 8524642a | [test_privileged_the_stream_goes_on_after_a_power_cut_behind_a_backlog](../../tests/storage/test_default_disk.py) | One more file in a node's folder |
| [C6](C6-doubt-after-one-crash.md) | After one crash, a restarted source waited for a person, and could stop repair | 5d0503ed | [test_a_source_goes_on_after_one_crash_while_another_node_paused](../../tests/storage/test_doubt.py) | Protocol and format |
| [C7](C7-replay-of-state.md) | After one kill, the replay of state wedged the survivors, took several times their memory, or deadlocked | 5cf865e4 | [test_a_long_replay_stays_within_memory](../../tests/storage/test_replay_from_snapshot.py) | With over 2,000 states, a replay gathers less far ahead |
| [C8](C8-slow-links.md) | A client on a slow link never got an answer through | 83b6ab62 | [test_a_reader_on_a_slow_link_gets_its_output](../../tests/clients/test_slow_client_link.py) | A node behind a very slow link is not marked down; protocol |
| [C9](C9-deaf-leader.md) | A leader that nobody could reach kept its office for ever | c44fcc14 | [test_a_deaf_controller_stands_aside_each_time_that_it_is_elected](../../tests/control/test_deaf_leader.py) | If most nodes die, the leader changes a few times |
| [C10](C10-home-beyond-the-unit.md) | After a long `delay`, output waited for a frame that was never dealt | 7facb860 | [test_the_output_of_a_delayed_stream_reaches_its_end](../../tests/programs/test_delays.py) | All nodes need the change |
| [C11](C11-smallest-disks.md) | Disks that `submit` or `set` accepted could deadlock ingress | ce552b8c | [the_smallest_disks_still_do_when_a_node_is_lost_for_good](../../crates/sim/tests/main/room.rs) | The least disk is a tenth to two thirds larger |
| [C12](C12-exit-in-a-takeover.md) | A gateway exited in the middle of a takeover | fad7ba9a | [test_gateways_that_contend_for_a_takeover_all_stay_up](../../tests/gateway/test_gateways.py) | None |
| [C13](C13-split-generator.md) | A stage with no `Read` killed every node when it was split | cc659639 | [a_generator_matches_the_reference_whatever_the_axes_of_its_driver](../../crates/exec/tests/main/axes.rs) | The stage is not split along that axis |
| [C14](C14-large-ports-little-work.md) | A one-line written stage took gigabytes and half a minute to compile | 69a06f90 | [a_loop_does_not_take_in_many_firings_of_a_stage_that_is_large_but_does_little](../../crates/lang/tests/main/limits.rs) | Some graphs become several loops; not timed |
| [C15](C15-memory-of-the-worst-position.md) | Delays and large firings took many times `--memory` | e989cf3e, e5f3ee1b, d6b61e80 | [test_the_memory_that_a_refusal_names_will_do](../../tests/memory/test_named_memory.py) | Some programs need a larger `--memory`; protocol and format |
| [C16](C16-node-too-small.md) | A node that was too small built the kernels all the same, and blocked every later plan | dcf03570 | [test_a_node_that_is_too_small_keeps_no_later_plan_from_the_others](../../tests/memory/test_small_node.py) | None that is new |
| [C17](C17-large-units.md) | A unit with over 1 GiB of output was never delivered | 7b86c982 | [test_a_unit_of_more_than_a_gibibyte_is_delivered](../../tests/memory/test_large_unit.py) | None |
| [C18](C18-add-at-rest.md) | `add` never returned if the stream rested with three plans in force | f57b2871 | [test_add_returns_with_three_plans_in_force](../../tests/guests/test_add_at_rest.py) | Such an `add` takes up to 10 s |
| [C19](C19-guest-at-the-end.md) | The reader of a guest that started at the end of the stream waited for ever | f57b2871 | [test_the_reader_of_a_guest_that_starts_at_the_end_finishes](../../tests/guests/test_guest_at_the_end.py) | None |
| [C20](C20-forked-child.md) | A new `Cluster` hung in a forked Python child | 4f6d33d8 | [test_a_new_connection_in_a_forked_child_works_or_raises](../../tests/clients/test_python_edges.py) | None |
| [C21](C21-blocks-on-draining-nodes.md) | Output stopped for good when a block lay only on draining nodes and the others were full | cb3200bd | [test_output_flows_while_one_holder_drains_and_the_other_is](../../tests/storage/test_drained_holders.py) | Output is slow until there is room |
| [C22](C22-many-states.md) | With thousands of states, a switch froze every node | eed7eec0, 5cf865e4 | [test_a_switch_behind_a_small_backlog_does_not_freeze_the_nodes](../../tests/switches/test_many_states.py) | None that was measured |
| [C23](C23-idle-state.md) | A state that seldom changed was copied for every unit | eed7eec0 | [test_a_state_that_seldom_changes_stays_within_memory](../../tests/memory/test_idle_state.py) | None |
| [C24](C24-unread-answers-of-members.md) | Under a feedback loop and faults, a node went to four times its memory | aa47f76d | [test_answers_that_a_member_has_yet_to_read_stay_within_memory_and_all_come](../../tests/security/test_deaf_member.py) | Short answers are copied once more; not timed |
| [C27](C27-pooling-needs-a-controller.md) | With a standby and no controller, one missed heap stopped ingress | ada5258a, 037b72fa | [test_with_no_controller_output_goes_on_without_a_standby_that_is_paused](../../tests/gateway/test_gateway_pooling.py) | Samples no longer travel through the controller, so a standby needs its link |
| [C28](C28-restart-behind-full-disks.md) | Behind full disks, output stopped if one holder was lost and the other restarted | c572d8d9 | [test_output_flows_after_one_holder_is_lost_and_the_other_restarts](../../tests/storage/test_drained_holders.py) | It relies on the fixes of A20 and A22 |
| [C30](C30-lagging-source-on-full-disks.md) | With state and too few disks left, a lagging source held ingress | ce552b8c | [test_there_is_room_for_a_lagging_source_up_to_the_next_snapshot](../../tests/storage/test_lagging_source.py) | On a cluster that has shrunk, more blocks stay single |
| [C31](C31-tiny-values.md) | Tasks with tiny values took a node beyond its memory | 278a3631 | [test_tasks_with_values_of_four_bytes_keep_a_node_within_its_memory](../../tests/memory/test_tiny_values.py) | Fewer tiny tasks are admitted ahead; not timed |
| [C32](C32-small-disks-and-slow-nodes.md) | On small disks, output waited for slow nodes although the quick ones could carry the load | 9a7e21fe | [small_disks_do_not_make_output_wait_for_slow_nodes](../../crates/sim/tests/main/dealing.rs) | Such frames cross the network once more |
| [C33](C33-switch-retried-without-end.md) | A switch that needed a node which never prepared was retried without end | 822a5d2f, 18e125f8 | [a_switch_that_needs_nodes_which_never_prepare_is_refused_in_the_end](../../crates/sim/tests/main/slow_plans.rs) | A request is refused if a node takes over a minute to prepare |
| [C36](C36-crawl-on-the-smallest-disks.md) | On the smallest disks that are accepted, input crawled | d21299d1 | [input_does_not_crawl_on_the_smallest_disks](../../crates/sim/tests/main/room.rs) | That of C37 |
| [C37](C37-restarts-on-the-smallest-disks.md) | On the smallest disks, a source that restarts could stop input for good | d21299d1, 1aebc40e | [the_smallest_disks_still_do_when_sources_restart](../../crates/sim/tests/main/room.rs) | The least disk is up to two frames larger; protocol |
| [C38](C38-one-slow-link-to-many-nodes.md) | A reader behind one slow link with a long queue got only a part of what it could carry | 654e2a0f, e9ac94eb, [granted answers](../granted-answers.md) | [a_reader_keeps_up_although_the_tasks_of_a_slow_node_are_taken_over](../../crates/sim/tests/main/slow_links.rs) | A round trip for an answer that may be a second copy; protocol |
| [C39](C39-units-that-do-not-line-up.md) | A chain of pieces whose spans did not line up stopped for ever on small disks | f624f063 | [test_there_is_room_for_a_chain_of_units_that_do_not_line_up](../../tests/storage/test_room.py) | Such plans need larger disks |
| [C40](C40-room-for-input-that-had-come.md) | Ingress stopped short of its limit, and status did not say why | 61168d35, 8c5ce66f | [a_long_stream_stays_within_the_allowances](../../crates/cli/tests/main/cluster.rs) | A nearly full disk takes one frame for each commit |
| [C41](C41-cut-beyond-a-burst.md) | Just after a burst of input, a switch with state took effect only beyond the backlog | 2cad9f92, 1e3148a3 | [a_switch_just_after_a_burst_of_input_is_not_put_off_beyond_the_backlog](../../crates/sim/tests/main/state.rs) | Protocol |
| [C42](C42-no-witness-in-service.md) | A restarted node that is alone in service served nothing, although a drained one was there | 8b5a5794, 3ed6cb22 | [test_output_flows_if_the_only_node_in_service_has_restarted_and_another_is_drained](../../tests/storage/test_drained_holders.py) | None |
| [C43](C43-starved-loop-beyond-memory.md) | Compiling a loop took a node to one and a half times its memory | 24d8d0ba | [test_a_long_sum_over_few_lanes_is_compiled_within_the_memory](../../tests/memory/test_compiling_memory.py) | A long period over few lanes runs as several loops; not timed |
| [C44](C44-jury-lost-to-one-fault.md) | One fault could make a source with only the right to feed wait until a node returned | e8f5f8f5 | [a_source_goes_on_while_the_leader_is_cut_off_from_most_of_its_jurors](../../crates/sim/tests/main/juries.rs) | More renewals, of about 0.1 s each; format |
| [C45](C45-forgotten-renewal.md) | A running source failed if the ledger had forgotten its renewal | e8f5f8f5 | [a_source_goes_on_although_the_request_log_has_forgotten_its_requests](../../crates/protocol/src/client/source/renewal.rs) | None |
| [C47](C47-copies-on-a-slow-link.md) | Repair's copies on a slow link took a node beyond its memory | 037ce824 | [copies_that_a_node_grants_but_does_not_read_take_little_memory_and_hold_up_no_others](../../crates/protocol/src/node/storage/copying.rs) | Repair may be slower on small nodes; not timed |
| [C48](C48-memory-of-compiling.md) | Compiling took a node to several times its memory | 3528da98 | [test_a_node_that_starts_with_many_slices_to_compile_stays_within_its_memory](../../tests/memory/test_compiling_memory.py) | A very large stage may be refused on a small node, and threads take turns to compile |
| [C49](C49-renewal-refused-after-a-write-off.md) | A running source with only the right to feed fails after `forget --accept-loss` | aff5a211 | [test_a_running_source_keeps_its_buffer_while_nodes_that_were_given_up_are_away](../../tests/ingest/test_juries.py) | Such a source waits where it raised an error |
| [C50](C50-sparse-input-fed-first.md) | A sparse input could not be fed ahead of the others | 76cbdae7 | [test_a_sparse_input_can_be_fed_before_the_other](../../tests/ingest/test_sparse_inputs.py) | Frames before an early sparse token go by the ring, so a slow node is not passed over |
| [C51](C51-drain-among-switches.md) | `drain` did not return while switches went on beside a trailing reader of state | 253fbb7a | [test_a_drain_returns_while_switches_go_on_beside_a_reader_of_state_that_trails](../../tests/control/test_drained.py) | None |
| [C52](C52-interrupted-submit.md) | An interrupted `submit` left a run that took input and never made output | 4fad09f1, e38ff4de | [test_a_submit_that_is_killed_during_its_upload_lapses](../../tests/control/test_interrupted_submit.py) | A `submit` that is silent for 8 s during its upload fails; protocol |
| [C53](C53-replacing-a-member-of-etcd.md) | Replacing a member of etcd left two voters for good | e9f0fab8, 28db7776 | [test_a_member_is_replaced_although_its_supervisor_starts_it_again](../../tests/control/test_etcd_members.py) | A dropped member returns only with an empty folder |
| [C55](C55-guest-at-the-end-again.md) | With a guest that started at the very end, the reader of a slice and `tables --follow` waited for ever | 633a895d | [test_the_reader_of_a_slice_of_it_finishes](../../tests/guests/test_guest_at_the_end.py) | None |
| [C56](C56-numpy-in-a-node.md) | A node that the Python package started held NumPy in its memory | 7f5d7b87, 1c8d3a53 | [test_no_node_holds_numpy_however_it_was_started](../../tests/memory/test_node_memory.py) | Pip's command starts Python twice |
| [C58](C58-absent-beside-a-long-period.md) | An absent source was never filled beside a sparse one whose period exceeds the disks | bf7d0a7f, 10f9fa0f | [test_an_absent_source_is_filled_beside_one_whose_period_is_longer_than_the_disks_hold](../../tests/ingest/test_sparse_inputs.py) | None |
| [C61](C61-lost-host-stops-sources.md) | After the loss of one host with several nodes, no source could restart | 2b6f07bf | [test_a_source_goes_on_after_the_loss_of_a_host](../../tests/storage/test_lost_host.py) | A block needs two hosts, by a committed rule. To count hosts without that rule would lose input |
| [C62](C62-waiver-with-no-offer-left.md) | Input waited for a host with a hung disk, although the rule of two hosts had been waived | e19f8659 | [test_input_waits_for_a_host_whose_disks_hang_until_it_is_marked_down](../../tests/storage/test_lost_host.py) | The hung host had used up the block's offers. The host that has stored it may now get one more |
| [C63](C63-witness-deleted-by-a-neighbour.md) | A node deleted the witnesses of nodes with other mounts | 01b9a79e | [a_process_with_other_mounts_keeps_the_witness_of_a_store_that_it_cannot_see](../../crates/store/src/tests/witness.rs) | It took a folder that it could not see to be gone. A witness now names its mount namespace |
| [C64](C64-slow-takeover-after-a-lost-machine.md) | A standby could take over a second to replace a source whose machine had died | 44271935 | [a_standby_takes_over_within_a_second_of_the_death_of_its_machine](../../crates/sim/tests/main/machines.rs) | Protocol |
| [C65](C65-unsynced-blocks-undercounted.md) | Blocks that waited for a sync were counted short, and input stopped for good | 0163593d | [blocks_that_wait_for_a_sync_leave_room_for_a_source_that_lags](../../crates/sim/tests/main/room.rs) | None |
| [C67](C67-many-restarts-on-the-smallest-disks.md) | On the smallest disks, input that was kept for dumps could stop new input | with its test | [the_tightest_program_still_does_at_every_interval_between_restarts](../../crates/sim/tests/main/room.rs) | Protocol. Less input is kept while all nodes but one are full |
| [C68](C68-reader-refused-beyond-an-empty-output.md) | A reader could not resume, because its output had been ended before its place | with its test | [test_a_reader_that_resumes_beyond_a_discarded_end_finds_its_output_ended](../../tests/guests/test_removal.py) | None |
| [C69](C69-refusals-starve-older-copies.md) | A full node's refusals kept repair from offering it older blocks |  | [a_node_that_refuses_later_frames_is_still_offered_older_ones](../../crates/protocol/src/node/storage/repair.rs) | A few more offers |
| [C70](C70-slow-link-under-state.md) | A slow link under a node with state stopped the stream until it healed | with its test | [test_output_keeps_up_when_the_link_of_the_node_with_state_is_slow](../../tests/switches/test_slow_link_with_state.py) | Protocol; padding while output is far below forecast |
| [C71](C71-source-hangs-beyond-the-end.md) | A source beyond the end of its input could wait for ever to close | with rehearsals | [a_new_leader_does_not_wait_for_a_source_that_was_refused_beyond_the_end](../../crates/sim/tests/main/scripted.rs) | None |
| [C72](C72-panic-after-a-slow-guest-left.md) | A node panicked after the removal of a slow guest | with its test | [a_node_survives_the_removal_of_a_guest_whose_long_task_is_running](../../crates/sim/tests/main/slow_guests.rs) | None |
| [C73](C73-last-flags-of-a-feed.md) | After a `feed` with flags and no `--close`, the last output waited | with its test | [test_all_that_a_feed_with_flags_has_sent_is_ingested_although_the_stream_stays_open](../../tests/formats/test_flagged_feed.py) | None |
| [D1](D1-watchers-tasks.md) | `watch` could stop the output of a program with state | 1c288aad | [test_a_watcher_cannot_stop_output_by_asking_for_old_tasks](../../tests/security/test_watch_right.py) | On a busy node a viewer sees only what subscribers have had computed |
| [D2](D2-watchers-freeze-a-node.md) | `watch` could freeze a node, or keep it busy | 48586be5 | [test_a_watcher_cannot_freeze_nodes_by_asking_for_slivers_of_a_packed_block](../../tests/security/test_watch_right.py) | A node unpacks at most 256 MB a second for watchers, and 1 GB for `read` |
| [D3](D3-pinned-buffers.md) | `watch` could take a node far beyond its memory | 48586be5 | [test_unread_answers_stay_within_a_nodes_memory](../../tests/security/test_watch_right.py) | One more copy of some answers |
| [D4](D4-packed-bomb.md) | `feed` could store a packed block that is a bomb | 752c93a0 | [test_a_packed_block_cannot_take_a_node_beyond_its_memory](../../tests/security/test_feed_right.py) | None |
| [D5](D5-cost-of-checking.md) | A stage file of 400 bytes exhausted the memory of every process | 2549ff40, e84dd0b8 | [test_a_short_file_of_constants_cannot_exhaust_memory](../../tests/security/test_hostile_stages.py) | A very large program may be refused |
| [D6](D6-deep-toml.md) | A program of 3 kB aborted the controller with a stack overflow | da2de066 | [deep_nesting_is_refused_on_a_small_stack](../../crates/lang/tests/main/limits.rs) | Programs nest at most 32 deep |
| [D7](D7-commits-by-readers.md) | `read` could make etcd grow by 33 MB a second | 27e6b61f, 92fac8e9 | [a_flood_of_requests_is_answered_in_full_and_writes_little](../../crates/protocol/src/controller/callers/throttle.rs) | In a flood, a request waits up to 50 ms longer |
| [D8](D8-slice-beyond-the-token.md) | `read` could falsify the cost model | 8a25a62c, 92fac8e9 | [test_a_slice_beyond_the_token_does_not_spoil_the_cost_model](../../tests/security/test_read_right.py) | Plans allow for only one absent best-effort reader of an output |
| [D9](D9-watchers-hold-up-orders.md) | `watch.token` could hold up operators' orders | 88552551 | [test_watchers_of_the_tables_do_not_hold_up_an_order](../../tests/security/test_http_callers.py) | One more thread |
| [D10](D10-gateway-port-and-table-hashes.md) | A gateway listened anywhere and to anybody, and nodes never checked a table against its hash | 49625d9a | [a_node_takes_no_table_that_does_not_match_its_hash](../../crates/sim/tests/main/rogues.rs) | Real digitisers need a cluster with credentials; protocol and format |
| [D11](D11-guests-and-compiling.md) | Guests' allowances added up, and compiling had no limit | 00d7bb34 | [test_guests_together_keep_a_node_within_its_memory](../../tests/security/test_costly_guests.py) | A very large program or guest may be refused |
| [D12](D12-flood-of-strangers.md) | A lasting flood of strangers kept a slow caller out of HTTP | d07334c1 | [test_a_lasting_flood_of_strangers_does_not_keep_a_slow_caller_out](../../tests/security/test_http_callers.py) | None |
| [D13](D13-lying-reader-calls-switches-off.md) | A reader that lied about a trial had switches called off | b5bd1152, and [rehearsals](../rehearsal.md) | [the_only_reader_of_an_output_has_no_switch_called_off_by_lying](../../crates/sim/tests/main/slow_plans.rs) | A liar can make a switch a second or so slower |
| [D14](D14-large-feed-messages.md) | The largest messages of `feed` take a node beyond its memory | 4a8eb0d2, 11b98489 | [test_an_unfinished_message_does_not_take_a_full_node_beyond_its_memory](../../tests/security/test_feed_right.py) | Very large blocks wait up to 20 ms, and for each other |
| [D15](D15-floods-of-queries.md) | A flood of queries stopped the controller, and with it output | 8200f873 | [a_flood_of_queries_is_answered_in_short_turns_and_holds_up_no_other_right](../../crates/protocol/src/controller/tests.rs) | A right's queries get a fifth of the leader's time |
| [D16](D16-requests-that-wait.md) | Requests that wait kept the controller busy, and had no limit in bytes | 8200f873 | [large_requests_that_wait_take_a_bounded_memory](../../crates/protocol/src/controller/tests.rs) | An adoption that does not fit is refused later |
| [D17](D17-unread-replies.md) | Replies that many connections left unread had no common limit | 6101f241, b6a407b9 | [many_clients_that_each_leave_a_little_unread_are_held_to_the_same_limit](../../crates/net/tests/main/quotas.rs) | A slow client can be cut off sooner |
| [D18](D18-fetches.md) | Requests for whole blocks took a node far beyond its memory | b6a407b9, 62c6906a | [a_member_that_fetches_a_backlog_gets_all_of_it_and_no_faster_than_it_reads](../../crates/protocol/src/node/storage/tests.rs) | Whole blocks are read one at a time for each right |
| [D19](D19-ballots-of-many-sources.md) | The ballots of many sources took a juror beyond its memory | b6a407b9 | [many_sources_cannot_fill_a_juror_with_ballots_beyond_the_limit](../../crates/protocol/src/node/storage/tests.rs) | With very many blocks open, a source can wait one beat |
| [D20](D20-huge-notices.md) | Huge notices filled a gateway's memory | 0322dd0a | [a_message_that_is_larger_than_any_real_one_is_refused](../../crates/client/src/gateway/link.rs) | None |
| [D21](D21-crowds-of-connections.md) | A crowd's connections took a node beyond its memory | 6101f241 | [clients_may_have_fewer_seats_than_members](../../crates/net/tests/main/quotas.rs) | A node takes a quarter as many clients with credentials |
| [D22](D22-surveys.md) | A flood of surveys made nodes fall silent | b6a407b9 | [a_flood_of_scans_does_not_have_a_long_backlog_searched_without_end](../../crates/protocol/src/node/storage/tests.rs) | Behind a long backlog a source restarts half a second later for each 100,000 blocks |
| [D25](D25-lying-reader-keeps-an-old-plan.md) | A lying reader kept an old plan for ever, and put off drains and switches | ae0e7094 | [a_liar_cannot_put_a_drain_off](../../crates/sim/tests/main/slow_plans.rs) | After 20 s an honest reader too can lose the old plan |
| [E1](E1-slow-check-of-a-guest.md) | Adding a guest that was slow to check stalled its host | b7f1bad4 | [test_adding_a_guest_that_is_slow_to_check_does_not_stall_the_host](../../tests/security/test_hostile_stages.py) | A client that is checking can delay an `add` by 20 s; protocol |
| [E2](E2-state-evicted-in-a-switch.md) | Large state in tight memory is evicted and replayed | 2f8716be | [a_chain_keeps_its_carry_while_three_plans_fill_the_memory](../../crates/sim/tests/main/state.rs) | A switch can be refused for want of room for the carry; protocol and format |
| [E3](E3-old-plan-retired-too-soon.md) | The old plan goes while it still serves a reader | 217895f2 | [a_fourth_plan_does_not_push_out_the_one_that_a_reader_lives_on](../../crates/sim/tests/main/state.rs) | Under overload a third switch in a row can be refused |
| [E4](E4-cut-behind-a-quick-shard.md) | The cut lies behind a quick shard, whose heir redoes its work | 217895f2 | [a_new_shard_need_not_redo_what_a_fast_old_one_has_answered](../../crates/sim/tests/main/state.rs) | Behind a backlog, a switch with state takes effect later |
| [E5](E5-nobody-asks-for-the-old-state.md) | Nobody asks for the old plan's state while the new plan waits for memory | 2f8716be | [test_switches_do_not_stall_a_program_with_held_tokens](../../tests/switches/test_held_tokens.py) | A task takes its memory up to 2 s sooner |
| [E6](E6-slow-frames-on-one-core.md) | A switch to a plan that gives a slow frame to one core stalled output | 81624138 | [test_a_switch_to_whole_frames_on_one_core_does_not_stall](../../tests/switches/test_slow_kernels.py) | Such a switch is refused, even with `--force` |
| [E7](E7-slow-links.md) | A switch to `fetched` stalled output on slow or busy links | 81624138 | [test_a_switch_to_fetched_frames_does_not_stall](../../tests/switches/test_slow_links.py) | `switch` returns after 1.8 s in place of 0.8; protocol |
| [E8](E8-slow-guest.md) | A slow guest stalled its host | 81624138 | [test_adding_a_guest_does_not_stall_the_host](../../tests/switches/test_guest_stalls.py) | A guest can be refused, even with `--force` |
| [E9](E9-drain-stalls.md) | A drain skipped every check of a switch | 81624138 | [test_a_drain_does_not_stall](../../tests/switches/test_drain_stalls.py) | A drain can be refused |
| [E10](E10-reader-waits-for-a-snapshot.md) | A reader that is behind another waits for a snapshot's replay | 7f1b9d7c | [a_reader_of_state_that_is_behind_another_reader_does_not_wait_for_a_replay](../../crates/sim/tests/main/state.rs) | A snapshot that needs a replay can take four times as long |
| [E12](E12-first-plans.md) | The gaps of a first plan fell into the first switch | bda87854, 7facb860 | [the_long_units_of_a_first_plan_stall_no_switch](../../crates/sim/tests/main/amendments.rs) | A run cannot begin with units of over a frame |
| [E14](E14-called-off-plan-lost-its-stand-in.md) | Output stalled as a switch was called off | afb3c720, f4aac4f4 | [test_a_switch_onto_links_that_were_never_used_does_not_stall](../../tests/switches/test_slow_links.py) | The old plan leaves a second later |
| [E15](E15-stand-in-behind-a-slow-guest.md) | The old plan's stand-in waited behind a slow guest, and the host stalled | 2c35ee06, 51e2b471 | [the_old_plan_gets_past_the_tasks_of_a_slow_guest](../../crates/sim/tests/main/slow_plans.rs) | That of E16, whose fix replaced this one |
| [E16](E16-guest-that-never-passes-its-trial.md) | A host stalled beside a slow guest | 51e2b471 | [a_slow_guest_does_not_stall_three_readers_in_a_long_stream](../../crates/sim/tests/main/slow_plans.rs) | A guest of a heavy stream needs more memory, links and processor time |
| [E17](E17-switch-with-no-reader-drops-state.md) | A switch with no reader connected dropped the state, and the next reader waited for a replay | with its test | [the_promises_hold_through_amendments_under_drawn_faults](../../crates/sim/tests/main/amendments.rs) | None |
| [F1](F1-last-two-nodes.md) | When one of two nodes died, no single copies were counted | 906ac129 | [test_single_copies_are_counted_when_one_of_two_nodes_dies](../../tests/storage/test_last_two_nodes.py) | None |
| [F2](F2-up-and-down.md) | `down` killed an unrelated program, and `up` joined its nodes to another cluster | 4f6d33d8 | [test_down_spares_another_program_that_names_a_nodes_folder](../../tests/operating/test_up_and_down.py) | `down` spares a node that was started by hand at another address |
| [F3](F3-after-a-guest.md) | After a guest, a history could not replay the host, and a best-effort reader was not told what it missed | f57b2871 | [test_the_host_can_be_replayed_from_a_history_that_has_a_guests_table](../../tests/guests/test_after_a_guest.py) | Such a subscription stays in the view for longer |
| [F4](F4-lead-after-a-pause.md) | After a pause of the input, output outlasted the controller by less than the lead | 0bba4251 | [test_output_outlasts_a_controller_that_dies_after_a_pause](../../tests/tables/test_horizon.py) | After a stall the horizon can lie a little further ahead |
| [F5](F5-spead-and-sky.md) | Not every output could be sent as SPEAD, and `Sky.samples` ignored Ctrl-C | 4f6d33d8 | [test_any_output_can_be_sent_as_spead](../../tests/formats/test_labels.py) | A thread for each call of `Sky.samples` |
| [F6](F6-full-roster-and-retired-tables.md) | The roster never freed a name, and a long history could lose a retired table | 00993e61, 0a3bd04f | [test_a_node_that_is_forgotten_makes_room_for_another](../../tests/control/test_roster.py) | Format |
| [F7](F7-stop-at-each-snapshot.md) | On small disks, output stood still at each snapshot | ce552b8c | [test_a_snapshot_does_not_hold_up_a_steady_stream](../../tests/storage/test_room.py) | More snapshots on nearly full disks |
| [F8](F8-named-position.md) | After a rest, the position that a refusal named would not do | 6b41584b | [the_pace_leaves_out_a_rest_and_is_zero_in_one](../../crates/protocol/src/controller/progress/flow.rs) | After a burst, the position that is named lies further ahead |
| [F9](F9-many-tables.md) | A cluster refused a sound program with over about 720 tables | 1f77fc43 | [test_a_cluster_takes_a_thousand_stages_with_a_table_each](../../tests/tables/test_many_tables.py) | At the limit, only about 300 later versions fit at once |
| [F11](F11-pause-cut-in-two.md) | A pause with a few tokens in its middle shortened the lead | 91bc3e05 | [the_lead_outlasts_a_pause_with_a_few_tokens_in_it](../../crates/protocol/src/controller/progress/trail.rs) | In a trickle the lead keeps the earlier pace for a while |
| [F12](F12-cargo-run.md) | `cargo run --release -- demo`, the README's first command, did not run | d6e943e4 | [a_bare_cargo_run_means_the_command](../../xtask/src/tidy.rs) | None |
| [F13](F13-missed-before-a-fault.md) | A best-effort reader of a guest that had failed was not told what it missed | cdeb5f88 | [test_a_late_reader_of_a_guest_that_has_failed_is_told_what_it_missed](../../tests/clients/test_missed.py) | None |
| [F14](F14-two-nodes-with-one-name.md) | Two live nodes with one name, host and path displaced each other for ever | 9af0d118 | [a_process_that_has_been_displaced_does_not_take_its_name_back_from_a_live_one](../../crates/protocol/src/controller/steps/membership.rs) | None |
| [F15](F15-save-of-an-array.md) | `tables --save` did not name a lost first table that had been given as an array | 633a895d | [test_a_save_names_a_first_table_that_was_given_as_an_array_and_is_gone](../../tests/tables/test_history.py) | None |
| [F16](F16-history-after-a-removal.md) | A history could not be replayed after the last stage with a table had been removed | 633a895d | [test_a_history_replays_after_an_output_was_removed](../../tests/tables/test_history.py) | Earlier releases refuse a history that has `removed` |
| [F17](F17-followers-got-updates-refused.md) | Versions that were kept for a follower got updates and guests refused | 04be5491, b99956d6 | [test_versions_are_not_kept_for_a_follower_that_has_them_or_has_no_subscription](../../tests/tables/test_followers.py) | A commit when a follower comes or goes |
| [F18](F18-sound-tokens-at-a-fault.md) | A failed guest's reader lacked the sound tokens that share a position with the fault | 3e7d844c | [test_a_reader_gets_the_sound_tokens_that_share_a_position_with_a_fault](../../tests/guests/test_failing_guest.py) | Protocol |
| [F19](F19-last-report-of-a-gateway.md) | A gateway that was stopped could leave `ingested` behind | c9932fc3 | [test_a_gateway_that_is_stopped_tells_the_controller_of_its_last_samples](../../tests/gateway/test_gateway_packets.py) | With no controller it takes 5 s longer to stop |
| [F20](F20-earliest-update-of-a-new-leader.md) | The position that a new leader named for an update was too early, and then far too late |  | [test_the_earliest_position_that_a_new_leader_names_will_do](../../tests/tables/test_followers.py) | For 8 s it is up to 5 s later than it need be |
| [F21](F21-start-unchecked.md) | A `start` that could not be used was accepted | d4c72d00 | [test_headers.py](../../tests/formats/test_headers.py) | None |
| [F22](F22-sound-files-refused.md) | Sound DADA and `.npy` files were refused | d4c72d00 | [test_foreign_files.py](../../tests/formats/test_foreign_files.py) | None |
| [F23](F23-slurm-and-systemd.md) | The Slurm script and the steps for systemd failed | d4c72d00 | [test_slurm_script.py](../../tests/operating/test_slurm_script.py) | None |
| [F24](F24-triangular-loops-refused.md) | `check` refused a written stage for a loop budget that it did not exceed | d02feb8c | [test_loop_budget.py](../../tests/programs/test_loop_budget.py) | Inside a `while` loop, a triangular loop is still charged at its bound |
| [F25](F25-calibration-arguments.md) | Calibration refused a wrong table late, and NaN never | 3700ff4f | [test_a_table_that_cannot_take_the_gains_is_refused_before_any_input_arrives](../../tests/python/test_calibration.py) | None |
| [F26](F26-delayed-path-taken-for-wrong-clock.md) | A delay in the network was taken for a clock that had slipped back | f1fd73d5 | [a_delayed_path_that_catches_up_fills_frames_that_an_outage_keeps_open](../../crates/gateway/tests/main/staged.rs) | A clock that is behind is named 0.4 s later |
| [F27](F27-stray-descriptor-refuses-for-good.md) | One stray descriptor had a host's sound senders refused, and they were blamed for it | a stated limit | [test_a_stray_descriptor_is_named_and_sound_ones_from_another_socket_end_the_refusal](../../tests/gateway/test_shared_refusals.py) | They are still salvaged until sound descriptors come |
| [F28](F28-overtaken-packets-miss-the-stream.md) | After a delay of the whole array, packets that were overtaken missed the stream | with its test | [a_delay_of_the_whole_array_costs_nothing_although_it_ends_out_of_order](../../crates/gateway/tests/main/staged.rs) | After a silence, overdue packets can delay zeros by up to 0.8 s |
| [F29](F29-late-stretch-left-out-of-dumps.md) | `dump --salvage` left out a late stretch that came among timely packets | with its test | [a_late_stretch_that_comes_among_timely_packets_is_not_doubted](../../crates/gateway/tests/main/staged.rs) | Believing such packets outright was rejected |
| [F30](F30-relay-falls-behind.md) | A source whose home was dead fell behind, although its workers could relay | with its test | [test_a_link_that_carries_one_and_a_quarter_copies_keeps_up](../../tests/ingest/test_relay.py) | Such a source can take up to 0.7 s longer to pass over a paused worker |
| [F31](F31-reply-without-its-view.md) | A request could go ahead of the heartbeat on a new connection, and be answered without a view | with its test | [a_request_that_was_queued_for_a_lost_connection_follows_the_heartbeat_of_the_next](../../crates/protocol/src/agent/controller.rs) | None |
| [F32](F32-full-buffer-doubts-late-packets.md) | A full buffer had rightly stamped late packets left out of dumps | with its test | [a_late_stretch_is_not_doubted_because_the_buffer_fills](../../crates/gateway/tests/main/staged.rs) | Only half of the buffer can be on its way to the nodes |
| [G12](G12-orders-on-starved-cores.md) | On cores that other work starves, `add` and `drain` took over 25 s | 4f966d7b, 71c5ad57 | [it_steps_back_only_for_workers_that_get_their_cores](../../crates/node/src/preparer.rs) | On a starved node, a build takes up to half of the workers' time |
| [G14](G14-gaps-in-timed-tests.md) | Five timed tests had long gaps in one run, three of them with no switch | 61599276 | [test_only_lateness_that_the_machine_accounts_for_has_no_verdict](../../tests/test_witness.py) | A stall while the machine falls short goes unjudged |
| [G15](G15-orders-beside-a-starved-stream.md) | On starved cores, while input flows, a `drain` or a switch could take over 25 s | 24d8d0ba | [test_privileged_a_drain_returns_on_a_starved_core](../../tests/memory/test_starved_loop.py) | That of C43 |
| [A570](A570-calibrate-after-an-outage.md) | `calibrate` gave too large a gain to an antenna that had lost samples | with its test | [test_calibration.py](../../tests/python/test_calibration.py) | The guest does a little more |
| [A490](A490-flux-scale-steps.md) | Each calibration that left an antenna out changed the flux scale | with its test | [test_calibration_scans.py](../../tests/night/test_calibration_scans.py) | A channel with no such feed keeps its gains |
| [A491](A491-repair-flips-u.md) | The repair of the first antenna flipped Stokes U | with its test | [test_calibration_scans.py](../../tests/night/test_calibration_scans.py) | The reference can differ from one calibration to the next |
| [A496](A496-outages-in-turn.md) | Outages in turn made a calibration set half of the gains to 0 | with its test | [test_calibration_scans.py](../../tests/night/test_calibration_scans.py) | After an outage, significances are up to twice too low |
| [A498](A498-gains-of-another-night.md) | An earlier night's gains scrambled tonight's visibilities | with its test | [test_accepted_scans.py](../../tests/night/test_accepted_scans.py) | A field in `progress.json` |
| [A412](A412-calibrated-on-a-transmitter.md) | A channel was calibrated on a steady transmitter | with its test | [test_calibration.py](../../tests/python/test_calibration.py) | A calibrator's own line keeps its old gains if the receivers' phases are not smooth |
| [A494](A494-stokes-signs.md) | Stokes parameters in beams' files had wrong signs or a wrong order | with its test | [test_stokes_signs.py](../../tests/formats/test_stokes_signs.py) | A field in the provenance. Planes that a later stage may have changed are refused |
| [A495](A495-clipped-lines.md) | A bright line kept a quarter of its flux, with no flag | with its test | [test_verdicts.py](../../tests/night/test_verdicts.py) | [Processor time](../a-true-night.md#figures) for one more output |
| [A497](A497-unused-beams.md) | Interference gave bursts if a scan left beams unused | with its test | [test_night_files.py](../../tests/night/test_night_files.py) | A search works on the copies too |
| [A492](A492-empty-scan-called-complete.md) | A scan that lost its samples was called complete | with its test | [test_verdicts.py](../../tests/night/test_verdicts.py) | More nights end with status 3. A UVH5 file waits for its scan's other files |
| [A493](A493-withheld-with-full-weight.md) | Withheld visibilities were zeros with full weight | with its test | [test_verdicts.py](../../tests/night/test_verdicts.py) | None |
| [A499](A499-times-change.md) | A schedule's times changed in silence | with its test | [test_night_files.py](../../tests/night/test_night_files.py) | None |
| [A500](A500-beyond-the-orientation-table.md) | `Tracker` went on beyond the table of the Earth's orientation | with its test | [test_night_files.py](../../tests/night/test_night_files.py) | A refusal |
| [B503](B503-edits-fill-the-tables.md) | After many edits, accepted scans were not observed | with its test | [test_accepted_scans.py](../../tests/night/test_accepted_scans.py) | Protocol |
| [B504](B504-ready-too-soon.md) | The scheduler said too soon that it was ready, so scans lost their starts | with its test | [test_accepted_scans.py](../../tests/night/test_accepted_scans.py) | A new scan must lie 2 s further ahead |
| [C501](C501-full-archive-disk.md) | A full archive disk killed the scheduler, which then could not start | with its test | [test_accepted_scans.py](../../tests/night/test_accepted_scans.py) | None |
| [C502](C502-replace-in-a-calibration.md) | A `replace` during a calibration hung the night | with its test | [test_accepted_scans.py](../../tests/night/test_accepted_scans.py) | None |
| [F505](F505-moved-calibrator.md) | A calibrator whose files were moved was called not calibrated | with its test | [test_accepted_scans.py](../../tests/night/test_accepted_scans.py) | A field in `progress.json` |
| [G16](G16-short-units-taken-for-a-hang.md) | A test took output in short units for a hang | 5cfa1071 | [test_control_frames_are_counted_under_a_plan_with_shorter_units](../../tests/switches/test_many_states.py) | None |
| [F646](F646-copies-on-a-failed-drive-count.md) | Copies on a hung or dead drive went on counting, and `status` was all clear | with its test | [test_failed_drives.py](../../tests/storage/test_failed_drives.py) | A read of one page a second on each of several drives |
| [B604](B604-a-hung-drive-stops-the-others.md) | One hung drive kept the last copies on a node's sound drives from being rescued | with its test | [test_failed_drives.py](../../tests/storage/test_failed_drives.py) | The sound drives' reads can wait for those 7 s |
| [F645](F645-a-hung-drive-is-not-named.md) | `status` did not name a drive that hung | with its test | [test_failed_drives.py](../../tests/storage/test_failed_drives.py) | None |
| [C603](C603-blocks-that-fit-no-drive.md) | A program was accepted whose blocks or snapshots fitted the sum of a node's drives, but no one drive | with its test | [test_room_on_drives.py](../../tests/storage/test_room_on_drives.py) | Each further drive counts for one block or chunk less |
| [C642](C642-a-full-drive-stops-a-run-with-state.md) | One drive that other files had filled stopped a run with state | with its test | [test_room_on_drives.py](../../tests/storage/test_room_on_drives.py) | Beside a full drive, each other drive keeps the whole headroom free |
| [C643](C643-a-drive-that-is-full-at-the-start.md) | A drive that was full when it was added failed every write of its node | with its test | [test_room_on_drives.py](../../tests/storage/test_room_on_drives.py) | None |
| [F647](F647-two-folders-on-one-file-system.md) | Two folders on one file system each counted its whole size | with its test | [test_room_on_drives.py](../../tests/storage/test_room_on_drives.py) | None |
| [C660](C660-a-rewrite-on-a-full-drive.md) | A good copy could not replace an unreadable one on a full drive | with its test | [drives.rs](../../crates/store/src/tests/drives.rs) | None |
| [C360](C360-killed-while-a-journal-begins.md) | A node that was killed while it began a new journal could not prove its disk | 8c08ef1c | [witness.rs](../../crates/store/src/tests/witness.rs) | None |
| [F445](F445-stale-figures-in-the-manual.md) | The manual had a stale figure, and contradicted itself on the upgrade | with its page | None | None |
| [C151](C151-long-firings-on-full-disks.md) | A simulated reader kept rare outputs unconfirmed for ever, which looked like a stop on full disks | with its test | [long.rs](../../crates/sim/tests/main/long.rs) | None |
| [A700](A700-an-early-history-with-a-slower-input.md) | A guest with a slower input could replay from a history that was saved too early | with its test | [test_early_history.py](../../tests/guests/test_early_history.py) | Such a guest must state `every` if the history has a horizon |
| [A701](A701-carry-ignores-a-mend.md) | A scan that was queued with `--carry` ignored the gains that were then set for a mend | with its test | [test_tables_at_takeover.py](../../tests/guests/test_tables_at_takeover.py) | None |
| [A702](A702-a-handover-before-the-first-update.md) | `remove` handed over to a guest with default gains if that had a version for a later position | with its test | [test_tables_at_takeover.py](../../tests/guests/test_tables_at_takeover.py) | Such a `remove` is refused |
| [A703](A703-a-removed-scan-passes-its-table-on.md) | A queued scan that `remove` emptied had passed its gains on | with its test | [test_tables_at_takeover.py](../../tests/guests/test_tables_at_takeover.py) | Such a `remove` is refused |

## Seen but not staged

These are open too, and no test shows them. Each page says why.

| bug | what happens |
|---|---|
| [A415](A415-a-burst-printed-twice.md) | A trigger that restarts on full disks can print a burst again with other numbers |
| [C429](C429-a-storm-of-fences.md) | A live supplier that is silent for a second is fenced, which can become a storm |
| [C430](C430-a-second-give-up.md) | After three lost disks, a run waited for a second `give-up` |
| [C431](C431-up-with-two-lost-disks-of-etcd.md) | `retune up --etcd` refuses a cluster of which two members of etcd have lost their disks |
| [D433](D433-a-liar-delays-every-switch.md) | A lying reader can delay every switch and drain |
| [E434](E434-stalls-on-200-calm-machines.md) | On 200 calm machines, three switches of five stalled for up to 1 s |
| [E435](E435-stalls-among-1000-nodes.md) | Among 1,000 nodes, three changes of layout of ten stalled for up to 0.6 s |
| [E436](E436-gaps-behind-a-backlog.md) | Behind a backlog, a switch leaves gaps of a second or more, even on one machine |
| [F438](F438-a-bad-plan-adds-delay.md) | A bad plan adds up to 5 s of delay |
| [F439](F439-a-sound-guest-is-evicted.md) | A sound best-effort guest is evicted with the slow ones |
| [F440](F440-weak-machines-in-the-lab.md) | With weak machines in the lab, delay rose and the rate under overload fell |
| [F441](F441-the-tuner-misses-the-best-plan.md) | The tuner reaches only four fifths of the best plan on some programs |

## Limits

A408, A416, B423 and B427 have [twins](../twins-at-the-gateway.md), which no receiver can tell apart. C428 is [F302](F302-a-long-plan-crowds-out-a-source.md).
