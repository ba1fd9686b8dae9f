# A gateway that does not guess

## The problem

The [first gateway](gateway.md) had eight open bugs, and several fixes had each caused the next bug. They had three causes.

| It | Bugs |
|---|---|
| guessed where a packet belongs, from a heap number that senders reuse | [A30](bugs/A30-restart-in-a-gateways-pause.md), [B29](bugs/B29-heaps-given-up-early.md), [B39](bugs/B39-number-used-again.md) |
| guessed the time, slice by slice, from the very timestamps that it doubted | [B25](bugs/B25-a-neighbours-wrong-clock.md), [B37](bugs/B37-last-heaps-of-a-survivor.md), [B38](bugs/B38-strays-at-a-stop.md), and the new [A34](bugs/A34-clock-that-ran-ahead.md) |
| destroyed what it could not use, so every timeout chose between a stall and a loss | [B24](bugs/B24-silent-standby.md), [C27](bugs/C27-pooling-needs-a-controller.md) |

Three of those files argued that no fix was possible, because two runs look alike and need opposite choices. Each argument assumed that a sample
outside the stream is lost. With a salvage file, the gateway can take the safe choice in both runs and still keep the samples.

Its decisions were also spread over threads and tasks, so no simulator could reach them.

## The design

`crates/gateway` is a state machine without I/O, and its [first page](../crates/gateway/src/lib.rs) lists seven invariants. `crates/array-clock` is the part that
the controller runs. It is a crate of its own, so that a change to the gateway does not rebuild the protocol.

1. A packet is placed by what it says itself. The first bytes for a place stand.
2. The array has one clock, which runs at `sample_rate`. It moves only as far as more than half of all the antennas demand, and otherwise coasts.
3. A packet more than `--wait` ahead of that clock is queued outside the frames. It is salvaged if the clock has not followed within twice `--wait`.
4. A frame closes when it is whole, or `--wait` after both the clock and the digitisers have passed it.
5. A sample leaves memory only when its place is known to be stored as real, or through the salvage file.
6. Nobody waits for a standby. The active gateway lists its holes and what it stored, and a standby answers or salvages.
7. A stop decides nothing. The gateway listens for twice `--wait`, closes what it had, and salvages the rest.

## Designs that lost

These ran 1,000 seeds each in a Python model, before any of this was built. The chosen design broke no invariant in 50,000.

| Design | Seeds that failed | How |
|---|--:|---|
| Join packets by heap number | 476 | wrong samples |
| Derive timestamps from the heap counter | 520 | wrong samples |
| Hold a heap until the next one confirms it | 100 | wrong samples, though none without reordering |
| Follow the latest timestamp | 432 | early zeros |
| Follow a majority of the antennas that are heard | 39 | early zeros |
| Follow a majority of all, and never coast | 194 | a stall |

## What the model had missed

The model's calls either failed or took no time. The [adversary](../crates/gateway/tests/main/adversary.rs) of the real code adds slow calls, a slow link, blocks that are stored
out of order, gaps that a predecessor left, threads that wake in any order, drift, timestamps that wrap, and stop heaps. The first version of the code broke an
invariant 43 times in 3,000 seeds. Some of those were mistakes of the simulation. These were not:

| What went wrong | Cure |
|---|---|
| Right packets were salvaged as early while calls were slow. The gateway kept bounds on the clock, but could not tell a slow reply from a clock that had moved. | It bounds the *leader's time* by round trips, apart from the clock. The controller's clock is an interval too. Zeros go by the lower bound, and early packets by the upper. |
| A new leader took the clock from a report of unknown age. With only a minority of antennas alive, nothing would ever have corrected it. This one was found by reading. | A gateway's first report to a leader only fetches that leader's time. |
| A gateway that was stopped just after it took over forgot its predecessor's gaps, and never finished. | It always closes up to what it adopted. |
| A gateway's unset clock had started before the controller's. The first reply moved it back, and packets then waited in the queue while their frames closed. | The upper bound of an unset clock never moves back. |
| Right packets that overflowed just as the clock became set were labelled early, and so would not have been merged into a dump. | Each queued packet keeps its own last verdict. |
| A gateway that woke from a pause dated a fresh reply by the old packets that it was reading, and closed frames whose packets were still in its socket. This one was found by reading, and staged with no `sample_rate`. | The wait counts from the reply. |
| A sound pair salvaged packets, because the standby's copy had overtaken the active gateway's own. | A late packet for a place that a standby supplied is a repeat. At first that included supplies that had brought nothing new, which dropped a packet in one seed of 50,000. |

The adversary missed one, which a test of real processes showed in 5 runs of 12. A gateway stored a heap after its last report, and its successor did not report
what it had adopted, so a silent slice stayed one heap short. The oracle demands progress only while a digitiser sends.

An independent tester found two more. Senders that waited for an unset clock were never named, and now are after 2 s. And when one clock slipped back by 1 s,
`dump --salvage` merged 10,231 of its late samples at the wrong time. To doubt every late packet would make salvage useless for stragglers. So a packet far behind a set clock
is merged only if a later packet of its antenna had come in time. A slipped clock can still fill a hole that a lost packet left just before the slip.

The price of the intervals is that a slow controller widens the tolerance for a clock that is ahead, by up to two round trips.

## Evidence

`GATEWAY_SEEDS=0..50001 cargo test -p retune-gateway no_seed -- --nocapture` takes five minutes of one core, and no seed breaks an invariant.
The test command runs 600 seeds, and fails if a hazard occurs in fewer than 1% of them.

| In so many of those seeds | this happened |
|--:|---|
| 29,926 | all premises held, so that every invariant applied throughout |
| 28,089 | a standby took over |
| 22,010 | early packets were salvaged |
| 17,661 | a standby supplied samples |
| 13,787 | output had to be back within a second of the active gateway's death |
| 13,199 | stop heaps ended a stream |
| 12,596 | timestamps wrapped |
| 10,739 | a reply took longer than `--wait` |
| 7,053 | a buffer overflowed |
| 1,929 | a predecessor left gaps |

`cargo xtask plant gateway` shows that the oracle can fail:

| Planted bug | Invariant | Seeds of 600 |
|---|---|--:|
| Leave the bytes of a missing stretch as they are | exact | 557 |
| Let a standby drop whatever is acknowledged | conserved | 102 |
| Leave early packets out of the buffer's bound | bounded | 9 |
| Follow a majority of the antennas that are heard | no early zeros | 33 |
| Take a slow report for a slow clock | complete | 16 |
| Place early packets at once | nothing from the future | 67 |
| Stand still without a majority | live | 111 |
| Watch a silent gateway for a second | takeover within a second | 96 |

One more was planted and not caught: to remove the rule for a silent gateway. The rule for one that makes no progress also acts within the second.

The simulation leaves out decoding, the source of the flags, and the salvage file. A full salvage disk is no event of the state machine, so only the tests of real processes cover it.

## Delays

These are simulated times, in steps of 10 ms, with `--wait` at 200 ms and a prompt controller.

| From | To | Median | Worst |
|---|---|--:|--:|
| the last packet of a whole frame | its closing | 0 | 10 ms |
| a lost packet | its zeros | 260 ms | 300 ms |
| a sample of a silent slice | its zeros | 250 ms | 290 ms |
| a sample of a dead antenna, with 11 of 12 dead | its zeros | 250 ms | 300 ms, and 460 ms just after they died |

In one staged run each, a standby took over after 290 ms from a dead gateway, after 440 ms from a deaf one, and after 740 ms from one that reached no node.

## Speed

A packet is copied once, into its antennas' part of a frame, and packets that come in order allocate nothing. The transposing is left to another thread.

The table gives core-seconds for each GB, without sockets: 2 GiB of one-packet heaps from 32 antennas, in frames of 4 MiB. Old and new ran alternately, three times each,
at optimisation level 2 on a crowded machine. The old figures include parsing SPEAD and the new do not, so they show only that the state machine has not become the limit.

| Payload | Old receiver | New state machine | Of that, not transposing |
|---|--:|--:|--:|
| 1 KiB | 0.37 to 0.77 | 0.30 to 0.51 | 0.13 to 0.20 |
| 4 KiB | 0.20 to 0.24 | 0.17 to 0.21 | 0.04 to 0.05 |
| 8 KiB | 0.17 to 0.25 | 0.15 | 0.03 |

## What it costs

- The design expected about 600 new lines, and a gateway smaller than the old 4,200. That was wrong. The state machine and the clock have about 2,100 lines, and the whole gateway has grown.
- A standby has only `--wait` in which to supply samples. What it has after that goes to its salvage file, where the first gateway held up output for up to a minute.
- A standby with no link cannot learn what was stored as real, so it salvages all that it hears.
- A clock that is behind looks like a slow network, and an error under `--wait` cannot be seen. Such timestamps are believed. So are all timestamps under an unset clock, or with no `sample_rate`.
- Salvaged samples never reach beams that have been made already.
