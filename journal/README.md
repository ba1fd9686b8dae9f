# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, and what failed.
Figures are those of the day and the machine that each file names. [docs/performance.md](../docs/performance.md) has the present ones,
and [words.md](words.md) explains the words of older entries. In reading order:

## Programs and their arithmetic

- [The program file](program-file.md): a tree of values that keep their places, so that every error points at a line.
- [The general stages](general-stages.md): one definition that takes a batch is both the reference and the kernel.
- [A slice's record](slice-record.md): what a slice remembers of its files and gateways, and what happens when that is full.
- [Refusals](refusals.md): what a command may overwrite or repeat, and how a state gets its initial value.
- [Written stages](written-stages.md): a function is written for one lane, so its independence cannot be false.
- [Subgraphs and wide vectors](subgraphs.md): small stages become one loop over their static schedule, with a back end of our own for AVX2 and AVX-512, and loops over time go by rows.
- [What programs could not say](saying-more.md): a count is an ordinary input, and a table is computed by the interpreter.
- [The chain's kernels](kernels.md): beamforming and the filter bank, fast and to the same bits on every processor.
- [One stage finds bursts](one-stage-finds-bursts.md): each excess is explained once, drifting ripples, trains of pulses, and a trigger with no state.
- [Candidates that survive a restart](candidates.md): what the trigger holds, suppression in place of clusters, and what `boxcar` hides.
- [The burst search](burst-search.md): dedispersion without state, keeping three stages together, and clustering.
- [The correlator](correlate.md): its kernel, windows that skip spectra, and calibration.
- [`fft` and `ifft`](fft.md): the filter bank's butterflies in four-step order, which changes no bit.
- [Calibration that knows when it does not know](knowing-the-gains.md): one test for each antenna, two skies that look alike, and the delays.
- [Real hardware's inputs](hardware-inputs.md): declared bands, sources of rectangles, packed samples, and spectra in any order.
- [The last runs on 200 machines](last-runs-on-200.md): 19 GB/s sustained, faults, switches, a backlog of 2 TB, and machines of 8 cores.
- [Sources that move, on 200 machines](moving-sources-at-scale.md): three sets of runs, a storm of takeovers and its cure, and what still holds delay over 2 s.
- [Taking a slice over behind a backlog](takeover-behind-a-backlog.md): a scan that leaves out what is acknowledged, and asking the nodes before a supplier is fenced.
- [Reprocessing](reprocessing.md): many recordings in one command, sorted by their headers, with files that are whole or absent.
- [Which files continue which](files-that-continue.md): a file is a stretch of a stream with an identity, and `--resume` goes by a digest.
- [A night that tells the truth](a-true-night.md): what anchors a calibration, how clipping and transmitters are told, and where Stokes parameters are converted.
- [The schedule](the-schedule.md): scans as labelled versions of tables, so that a dead scheduler mislabels nothing; calibration scans, and UVH5.
- [The signal's health](signal-levels.md): each feed's power and clipping, from a fixed amount of samples a second.
- [A real sky](real-sky.md): other samples, two polarisations and tracking as options of the one fused kernel, and one source of times and frequencies.
- [Multiplying bytes with AVX2](kernels-avx2.md): prove that the quick instructions cannot saturate, and take out the voltages that spoil the proof.
- [Beams by residues](beams-by-residues.md): with AVX2, let sums of 16 bits wrap, and find the lost bits in the third product.
- [A filter bank along time](lanes-along-time.md): one feed at a time, three products for any weights, and why packing keeps its code.
- [Few channels, many channels and wide input](few-and-many-channels.md): a spectrum in each lane, and eight changes to the filter bank's fetching.
- [A cheaper byte on nodes](cheaper-bytes.md): blocks in strips that the filter bank unpacks, and huge pages for a store in memory.
- [Few antennas](beams-from-covariance.md): powers from the covariance, and writing them by vectors.
- [Short integrations](short-integrations.md): why the frame grows with the weights, and longer spans did not help.
- [SPEAD out](spead-out.md): many packets in each system call.
- [Python's arrays](python-arrays.md): outputs without a copy, and transposed input in pieces.
- [The Python package](python-package.md): flat bytes cross the boundary, and one checker serves files and scripts.

## Plans

- [Large graphs and spread loops](large-graphs.md): planning is linear, searches leave the controller's thread, and a loop becomes a pipeline.
- [Naming tasks](tasks.md): work back from what a unit must make, and prove that no tasks wait in a cycle.
- [The schedule inside a piece](schedule.md): tiles count firings, and buffers are not rings.
- [Long firings](long-firings.md): partial sums and held tokens keep units short, and the floor moving, whatever a stage pops.
- [Making plans](planning.md): fuse the heaviest streams first, and bisect on the rate for shares.

## Keeping input

- [One content for ever](one-content-for-ever.md): how a restarted source is kept from contradicting what was acknowledged.
- [The census](census.md): each missing thing has its own time, and giving up concerns input and never a node.
- [A run outlives lost input](lost-input.md): zeros inside and withheld tokens outside, so that no name gets a second value.
- [The bound](the-bound.md), written but not in force: no token gets a second value, whatever is lost.
- [Unproven ends](unproven-ends.md): what a successor may write when its source was lost with two disks, and why some outputs can only be declared void.
- [Forgotten nodes](forgotten-nodes.md): why forgetting a node does not let a source write without it, and what the waiver risks.
- [Going on without a whole host](lost-hosts.md): a committed rule demands two hosts, so a restarted source can do without one.
- [Two hosts](two-hosts.md): why no timer waives that rule, and how room is counted by host.
- [Late blocks](late-blocks.md): what the tail of delay on 200 machines is made of, and six cures that did not carry over from the model.
- [Moving a slice](moving-a-slice.md): how the turn to write passes between running sources and gateways, with no scan.
- [Placing sources](placing-sources.md): a slice moves to a calmer host when its source stays late.
- [Small hosts](small-hosts.md): one rule for which hosts serve, in place of a check at each join.
- [The block store](block-store.md): direct I/O from recycled buffers, with one sync for each group of blocks.
- [Several drives](several-drives.md): a whole store on each drive of a node, which write their shares of a batch in step.
- [Headroom on a full disk](headroom.md): restored copies leave room for snapshots and the oldest input, or the floor could never rise.
- [A failed read frees nothing](read-errors.md): an unreadable block is kept and read again, because the fault may pass.
- [The limit of ingress counts pages](small-blocks.md): a small block costs many times its length.
- [Narrow blocks](narrow-blocks.md): idle grants, standing credit, and votes in rounds.
- [What a byte costs on the wire](network.md): no copies, few wake-ups, and the price of encryption.
- [The event loop](event-loop.md): naps in place of wake-ups, fewer acknowledgements, and what a narrow block still costs a node.
- [Link threads](link-threads.md): sockets, the cipher and checksums leave the thread of a large node's state machine, and the cipher for AVX2.
- [What a narrow block costs outside the state machines](block-path-io.md): shared memory to the home, group commit, and a change to TLS that gained little.
- [What a block costs](block-cost.md): TLS records without copies, writes to cold memory, and why bytes count for more than packets.
- [A narrow source's packing](narrow-source-passes.md): sources across the edge of a strip, and cheaper Gaussian samples.
- [Granted answers](granted-answers.md): links get the same order as cores, so a bad plan cannot hold up input.
- [Gathering a late frame](gathering.md): with homes a takeover costs a crossing, so it has a wider margin and a budget.
- [Nothing acts on what is only queued](only-queued.md): what fed the collapse of full links, and what repeated work may now cost.
- [Sending unasked](sending-unasked.md): look-ahead travels with the block, and a window of two frames was too small.
- [Limits on callers](limits.md): each right has its own share of every process, and the view always fits the control store.
- [Packing input](packing.md): fewer bits on links and disks, and what that depends on.
- [A Rice code](rice.md): Gaussian noise within 4% of its entropy.
- [A source on many threads](source-threads.md): packers, a window that follows the rate, and cheaper samples for the benchmark.
- [What a source costs](source-cost.md): Gaussian load, cheaper encryption, and threads.
- [Who sends the second copy](forwarding.md): the source does, since forwarding lost on real links.
- [The gateway](gateway.md): one process decides once what arrived, and its decision is input.
- [A gateway that does not guess](gateway-that-does-not-guess.md): one array clock, salvage, and what the adversary found that the model had missed. It replaces the rules of the entry above.
- [Flags in their samples' blocks](flags-in-blocks.md): one witness of what is real, in place of three lists and a guess.
- [One verdict for each heap](one-verdict-for-each-heap.md): each gateway's own clock, one function that judges timestamps, and the samples that no receiver can prove.
- [Clocks that lag](clocks-that-lag.md): why a delay of the array excuses no antenna that was behind, and what happens when the clocks are split in halves.
- [Decoding and salvage](gateway-decoding.md): what a packet must say of itself, and where the gateway's lines went.
- [Layouts and readers](layouts.md): a lane keeps its bytes as they came, so no rule of time had to change.
- [The layout is stated](stated-layout.md): a sender is believed for its own descriptors or the operator's word, and never for a wait.
- [Twins at the gateway](twins-at-the-gateway.md): the limits that are left, each with two situations that no receiver can tell apart.
- [An oracle with its own clock](an-oracle-with-its-own-clock.md): a clock that is wrongly low or unset no longer excuses itself.
- [A sender's standing](standing-of-senders.md): every fall in it is a verdict, which takes samples back and outlives drains and moves.
- [Which input has the flags](pairs-of-flags.md): one function says, and a fill waits for the ones that are on their way.
- [Handover notes](handover-notes.md): how a gateway's refusals reach its successors with no controller, and why they are not in the blocks.
- [Dropped packets](gateway-reading.md): a thread that only reads the socket, and why 2 GB/s is not reached yet.
- [A faster gateway](a-faster-gateway.md): several packers, cheaper overload, and the one thread that stops it at 2 GB/s.
- [A gateway that goes on under overload](gateway-threads.md): a decoder that reads only headers, several readers, and why neither it nor `feed` reaches 5 GB/s.
- [Released input](released-input.md): bytes that can no longer be compared are never acknowledged.
- [Filterbanks of eight bits](filterbank-bits.md): how the levels are fixed without holding output back.
- [Files and labels](files-and-labels.md): which DADA keys are heeded or refused, a guest's labels, and reading transposed arrays.

## Changing a running cluster

- [State by name](state-by-name.md): one definition, the carry, serves switches, crashes and the floor.
- [One part at a time](mirrors.md): unchanged tasks are renamed, an heir mirrors a late owner, and a new owner opens its links first.
- [A reader that was away](trailing-reader.md): its output is kept on disk, and recalled across switches.
- [Commit, guard, undo](guard.md): a plan takes over at once, the old one makes any output that is late, and a bad one is undone.
- [Help counts only if it was needed](needed-help.md): the old plan is the control of a paired trial.
- [What a switch adds to a gap](what-a-switch-adds.md): the guard doubled the slowest node's work behind a backlog, and three smaller causes.
- [Rehearsals](rehearsal.md), superseded: a plan ran as a shadow before it took over.
- [One gate for unproven plans](switch-gate.md), superseded: what a rehearsal could not show was judged by the plan's bytes and by probes of the links.
- [The switch](switch.md): nothing is held back, and the old plan serves until the new one answers.
- [The stalls that were left](switch-stalls.md): what the switches showed at full size, and the cause of each stall.
- [The first switch](switch-cushion.md): what a ramp and a cushion cured, and what they only hid.
- [Switches with hundreds of nodes](hundreds-of-nodes.md): standing requests were the load, and not handshakes.
- [Zeros for an absent source](absent-sources.md): a filler is one more incarnation, so the survey keeps it off acknowledged samples.
- [A standby gateway](standby-gateway.md): it watches the acknowledged position, and a wrong takeover costs only time.
- [Adding stages to a running program](amending-a-program.md): a guest is a whole program that taps the host, in a graph that only grows.
- [The next observation](replacing-and-forgetting.md): replacing a program in one commit, and forgetting guests without using a number twice.
- [The main program](main-program.md): which program labels and checks the samples at a position.
- [One forebear for each table](forebears.md): which table a scan inherits from, asked in one place of the succession as it will run.
- [Where an output meets its heir](handovers.md): an end is a position and a number of tokens, and news of it travels with the input.
- [A model of the manual](a-model-of-the-manual.md): drawn orders, judged without the cluster's own history.
- [One clock](one-clock.md): how a guest that tracks the sky learns the time of the run.
- [Deadlines of requests](deadlines.md): why no request waits for ever.
- [Fenced ends](fenced-ends.md): how an output ends without a reader passing its end.
- [Best-effort subscriptions](best-effort.md): the floor waits for a guest only within room that the run can spare.
- [Slow best-effort guests](slow-guests.md): they get only idle cores, and are evicted if a snapshot waits for their state.
- [Live tables](live-tables.md): changing weights without a stall, and a lead that survives a change of leader.
- [The history as a subscription](history-subscriptions.md): a follower of the tables holds versions as a reader holds input.
- [Where late outputs lost their time](late-outputs.md): a tool that traces them, four faults that it found, and why frames are no shorter.
- [Relays before repair](relays-before-repair.md): why a live block waited behind a backlog, and who is told when work is dropped.
- [One supplier's trouble](one-suppliers-trouble.md): when a supplier ends, and when a slice that stores nothing is rescued.
- [Home copies](home-copies.md): a block's first copy stays on its source's machine, so it crosses the network once.
- [A weak machine only sends](weak-machines.md): relays for a late home, and sparing that must not fill the links.
- [Dealing by measured queues](measured-queues.md): nodes get frames in turn, by weights that follow their queues.
- [A run that starts sooner](quick-start.md): tables go down two trees, and all cores touch the memory.
- [Dealing late](dealing.md): each frame went to the node that would finish it first, and receivers grant its blocks. It replaced the remedies of the next entries.
- [Drift](drift.md): holders take late frames from each other, because the slowest frame sets the delay of all.
- [The tuner](tuner.md): it chooses structure only, by the nodes' own rates, and switches once staying has lost what a switch costs.
- [Slow nodes](slow-nodes.md): links are tested, a node that crawls is treated as dead, and a plan that cannot carry the load is left at once.
- [Detours to the leader](detours.md): a node or a standby controller carries the link of a client that cannot reach the leader.
- [Measured stages, and trials](tuner-trials.md): a cluster that falls behind tries plans, for as long as the model keeps being wrong.
- [A check of the tuner](tuner-check.md): on twelve programs, what misled it about nodes and slices, and why slow owners now hand their state over.
- [The tuner against frozen plans](tuner-phases.md): what held it back when conditions changed, and how the control is searched for.
- [Full links](full-links.md): every cure for a straggler took a full link for one, and answered with more traffic.

## Processes

- [Reshaping the protocol crate](reshaping.md): parts that own their state, and a digest that proved behaviour unchanged.
- [The control store](control-store.md): election, fencing and the version are one compare-and-swap, with no leases.
- [An old disk under etcd](etcd-rejoin.md): a member that is behind always rejoins as a learner, since nothing tells it from one that went back.
- [Stopping a stage that spins](cancellation.md): only long loops poll, through a call that saves every register.
- [Requests](requests.md): each names its run, and its answer is committed with its effect, so it acts at most once.
- [The failure detector](failure-detector.md): only nodes judge nodes, and a client's position counts only where input can exist.
- [Control traffic](control-traffic.md): deals go to the nodes that they concern, and views travel as deltas.
- [Making waiting free](waiting.md): what standing requests, syncs, searches and links cost a large cluster.
- [Overload](overload.md): six ways in which slowness bred more work, of which marking nodes down was the least.
- [The node and the local cluster](node-and-local-cluster.md): which threads a node has, and how a cluster runs on one machine.
- [All cores share the most urgent task](tiles.md): cores are permits, and a task that is passed keeps its place on its own stack.
- [Watching](watching.md): the web server is an ordinary client.

## How we know

- [The simulator](simulator.md): production state machines under seeded faults, and the bugs that it found.
- [Stored data](stored-data.md): folders that a release made are opened by every later build.
- [A fingerprint of the graph](fingerprint.md): a build that makes another graph of the program does not take the view.
- [One committed cluster version](cluster-version.md): two builds share a cluster under the main job, and golden bytes pin the wire.
- [An upgrade with one stop](one-stop-upgrade.md): the first new leader raises an older store, and old gateways listen until the end.
- [Keeping a node within `--memory`](true-memory.md): gaps between buffers, unused code, and room by what is really left.
- [Memory and open files under churn](churn.md): files stay level, and patches in place of whole records keep etcd nearly so.
- [The protocol's constants](constants.md): how many there are, and what detects a slow node.
- [Frequent weights](frequent-weights.md): a new table every 10 s, on nodes with little to spare.
- [The harness](harness.md): a load that is never the bottleneck, and faults from outside.
- [Trusting the control store](trusting-the-control-store.md): a mirror, a checksum, and a history that forgets safely.
- [Failures on real processes](failures.md): what the simulator could not see.
- [Checking the promises from outside](promise-check.md): a second check, written from the documents alone.
- [Attacking each right](rights-check.md): half an hour under each, eight bugs fixed, and two left.
- [Tests that must not fail by chance](tests-and-chance.md): what that cost in strictness, and what was won back.
- [Lucky frames](lucky-frames.md): the two faults behind timed tests that failed by chance.
- [One path at every size](one-path-at-every-size.md): six forks at 64 nodes were taken out, and put back.
- [A test command of twenty minutes](quick-ci.md): jobs side by side, and a witness that can count.
- [Past runs](past-runs.md): every measured run of the main job, of switches and of many machines, the worse ones included.
- [The caveats that weaken a promise](caveats.md): the bug that each became.
- [Against the release](against-the-release.md): the main job, 1,000 processes and the gateway, timed in turn with bccd3e95.
- [The baseline](baseline.md): the first whole version, against which later ones are measured.
- [On real machines](real-machines.md): rates and faults beyond one host.
- [Rehearsing the telescope](many-sources.md): 256 sources on up to 66 nodes, and two mechanisms that did not help.
- [One slow source](slow-source.md): its home was left with all the room, and so got the frames.
- [One crossing on 24 machines](trial-on-24-machines.md): home copies against two dealt holders, on real links.
- [One crossing on 200 machines](two-hundred-machines.md): 14 GB/s sustained under drift on the third set of machines, and where the delay goes.
- [Where the time goes on 200 machines](where-the-time-goes.md): a few sources on weak machines set the rate and the delay.
- [The tail of delay on 200 machines](tail-delay.md): lost packets and slow paths, and the hedges, windows and socket options that answer them.
- [Switches on 1,000 machines](thousand-machines.md): a run that failed, then 2 GB/s through ten switches, moves of state and three faults, and the same with today's design on 500 machines.
- [The order of reads](order-of-reads.md): why a backlog had gaps and its blocks were read twice, and how much of the disks it may fill.
- [Against Apache Flink](flink.md): the same kernels and cores under another runtime.

## Bugs

- [The bugs](bugs/README.md): one file for each that a review found, or that turned up since, whether fixed or open.
- [What the fixes cost](cost-of-fixes.md): the main job's speed, before and after.
