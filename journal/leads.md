# Leads

Suspected faults that were tried, and why they are none.

## Changes and files

- **Removals can leave a run with no output.** It takes `--discard-unread` on the last guest while an older output has yet to end, which the manual allows. On real processes the later input was kept, `status` said so, a plain `stop` was refused, and a new guest read all of it: [test_no_output_left.py](../tests/guests/test_no_output_left.py).
- **`remove --discard-unread` lets a guest take over whose `unpack` contradicts the stored headers.** It does, but that guest was already reading those samples as its author wrote, and no bit of its output changes. Later files are checked against it: [test_replaced_unpack.py](../tests/guests/test_replaced_unpack.py).
- **`upgrade --finish` does not wait for a follower of the history that is away.** It does not, as for a standby gateway. The subscription keeps every version for the new release's follower.
- **`set` on a replaced program's table does nothing.** It is refused, and the refusal names the new table: [test_tables_after_replace.py](../tests/guests/test_tables_after_replace.py).
- **`read --to -` into a deleted file succeeds.** This was judged by reading. A temporary file with no name is an ordinary standard output, and its owner can still read it, so a refusal would be the fault.

## Bursts and calibration

- **A restarted trigger prints a weak remnant of a burst.** A restart at every output of 70 skies gave none, since a sweep that reaches before the first output is [charged for what lies there](candidates.md).
- **`calibrate` gives gains to noise.** It no longer does, in a channel or for most antennas: [test_calibration.py](../tests/python/test_calibration.py). A transmitter still passes for the source.
- **DADA's `FILE_SIZE` reaches the disk before its data.** This was judged by reading. [beam_files.rs](../crates/formats/src/beam_files.rs) now syncs the data first, and a dump has no name until it is synced.
- **`run` and `reference` name different indices when two lanes of a written stage fail in one firing.** This was judged by reading. The interpreter finds the fault again in the failing kernel's own lanes, so each message is of a real fault.
## Input and its copies

- **Two hosts keep single copies after one loss behind a full backlog.** It was seen once at d8f0b98b, whose limit of ingress did not look at hosts. The limit now leaves room outside the largest host despite the loss of a node, and the repair ends: [test_room_by_host.py](../tests/storage/test_room_by_host.py).
- **One of 75 runs of [B32](bugs/B32-backup-of-a-running-node.md)'s case failed.** Its message is lost. In 24 new runs on two or three nodes, a folder was copied under a stream and put back, and another disk was emptied at the first all clear. All output was exact. How many copies were torn was not counted.
- **A disk whose syncs take up to 3 s each is marked down as hung.** It is, in 3 of 3 runs, and output was exact and under 1 s late. By reading, one write takes several syncs, so that disk had ended none for 7 s.
- **The strays of an absent source take the room that its fill needs.** A node admits them as if they were the first frame that is not acknowledged. In 200 seeds of the simulator on the least disks, sources reached only one node for 0.9 s and were then declared absent, three times each. 517 fillers ran, and no seed stalled.
- **A source can disown its own last tokens.** This was judged by reading. It must hide them from the leader and then ask for a false end while both holders are away. No client of retune does that, since a source ends its stream only at or beyond all that it has acknowledged. [B7](bugs/B7-early-end.md) has the cure that was tried against a lying one, and why it was taken out.
## Gateways

- **A clock that falls behind while the others are silent is believed.** It is: on real processes, one antenna came back from a silence of all with its clock 1 s behind, and 127,993 positions were wrong. Its packets are exactly those of a right clock whose network delays them by 1 s, so no receiver can tell. [The manual](../docs/gateway-reference.md#limits) says so.
- **Heaps become zeros although a standby has them.** One cause was [B79](bugs/B79-zeros-before-the-standby-is-asked.md). A standby that is itself too slow still salvages them, since to wait for it would break P103.
- **The salvage file is synced only when it is closed.** A packet now counts as salvaged once it is synced: [test_salvage_file.py](../tests/gateway/test_salvage_file.py).
- **The simulation broke "nothing from the past" at seeds 13305, 13337 and 21614.** The gateway was wrong. A second content for a place passed for a copy if a standby had just supplied the same bytes, so it cast no doubt on its antenna's overdue packets. Supplied bytes no longer count: [scripted.rs](../crates/gateway/tests/main/scripted.rs).
- **The simulation broke "conserved" at seed 31030.** The gateway was wrong. A packet waited as early, while a standby supplied another content that was stored as real. It then passed for a copy that the supply had overtaken, though it had come first. Such a packet is now salvaged: [scripted.rs](../crates/gateway/tests/main/scripted.rs).
- **A standby drops the packets of a clock that has slipped by less than `--wait`.** Not if it heard the first content, whose fingerprint it keeps: the same file has the test. If it missed that, the packet is exactly a reordered copy of what the stream has as real, which P100 lets it drop. To salvage those too was tried, and made a sound pair salvage under jitter.

## The control store

- **A guard takes etcd's exit status 2, as on SIGQUIT, for a lost log.** That rule went with the fix of [B73](bugs/B73-old-disk-beside-a-failed-start.md). All three members now return from that signal with the last update: [test_etcd_members.py](../tests/control/test_etcd_members.py).
- **The roll call of a lone copy ignores the caller's right.** It need not look. It heeds only `Join`, which takes a member's right, and the switchboard closes a link without delivering any message that its right does not allow. That is by reading; the leading controller relies on the same check.

## Not yet followed

- A `--mirror` whose syncs take 1.5 to 2.9 s slows every commit, and `status` does not name it. One switch took 29 s. To leave it behind sooner would leave commits on one disk.
- Seed 7500338 of the simulator, one of 6,000 fresh ones at a0b3e875, waits for an operator, as at d8f0b98b. Two nodes lose their disks 1.4 s apart, and the source restarts twice between them. The first is forgotten, and `status` asks for `forget --accept-loss` of the second. It looks like C34.
- Guests and joining nodes do not pass the gate of switches.
- While gateways without `--origin` refuse their heaps, a slice whose digitisers were dead and then start from 0 shows that origin to them all (A81). By reading.
- Beyond its usual seeds, the gateway's simulation fails at 6169 ([A120](bugs/A120-elections-widen-the-clock.md)) and 5657 ([A121](bugs/A121-a-lagging-clock-beside-early-heaps.md)). At two more, with heaps of one polarisation, its judge is stricter than the manual, and has not been changed:
  - 4273, "complete": a packet was over `--wait` ahead of the array clock. Its antenna's clock was then put right, and sent the same heap again within half of `--wait`. Those packets are salvaged with the early one, as the manual says.
  - 5825, "nothing from the past": a packet of a clock 0.04 s behind looked delayed, and was believed. A timestamp had come twice 0.45 s before it, which is outside the manual's 0.4 s. The judge takes the network's copy of that packet, 0.09 s later, for a new sign. With copies left out of its signs, the seed passes. The only antenna had also taken the array clock to a wrong time.
