# The bound, and unsure tokens

2027-01-10. Nodes serve no input beyond a bound that the leader has committed. So after any double loss the leader knows how far readers can have got, whatever it had heard.
Those tokens get the same bytes again, or none. It is to replace [unproven ends](unproven-ends.md), which only tells readers afterwards.

**It is not in force.** It is written, and lies in the history: see [its state](#its-state).

## The problem

A block is stored and read with no leader, and both disks come back old. In its twin the power fails just before it is sent. No survivor can tell them apart, so not every source may send any bytes after a power cut.
The first mend asked connected readers, and declared the rest void. A token can thus still have two values ([A400](bugs/A400-state-on-an-island.md), [A401](bugs/A401-old-disks-are-written-over.md)),
and each way of telling a lost disk from a rebooted one has a hole ([A601](bugs/A601-one-drive-of-several.md)).

## Options

| | against it |
|---|---|
| Tell readers afterwards | a dead reader is never told, and a candidate that was acted on cannot be called back |
| Hold back writes beyond a mark | input would stop with the leader |
| Give up all to the limit of ingress | hours of samples for a fault of seconds. It is what is left for `--fixed-tables` |
| **Hold back only what is served** | output stops one lead after the leader, as it already did for a run with tables |

## The design

1. The view has the **bound**: a lead ahead of the quickest source, and at least a window. It never falls. A node serves only frames before it, or bytes that the view shows acknowledged. One that is marked down serves only the latter.
2. The commit that puts a second host in doubt lists every source that may be writing, with the tokens before the bound as **unsure**. That ends with the doubts only if the nodes prove their disks.
3. A sender's word lowers it: its report under that commit, its parting, a file's end, or a gateway's reading of the array clock. The clock does not count while nodes are passed over, since the old gateway may live on beside them.
4. An adoption carries a **claim**. A source that repeats writes the unsure tokens that it did not find. For any other they become a fill and a loss in the same commit, so it *begins* beyond them. No token is acknowledged and then dropped, and the stretch may begin inside a frame.
5. State is withheld as far as any source's unsure tokens reach.

## What went wrong on the way

- The plan was to mask whole frames, and to drop the successor's tokens for them. A plain source would have lost samples that it had had acknowledged. A fill moves its position instead.
- Two simulator tests counted tokens that a second reader found withheld, but both their readers had read everything. They now count what was delivered before a loss withheld it.

## What it costs

- A run with no tables needs `--fixed-tables` for output that outlasts the lead with no controller.
- After a power cut a plain source needs `repeats`, or `give-up`, which costs up to a lead of positions. A gateway has the outage withheld, where it had flagged zeros, and later tokens from state are marked.
- With `--fixed-tables` the bound is the limit. A plain source that cannot repeat loses all up to it, and so does a gateway that goes on while two hosts are away. A jury that moved the bound on would end that.
- The hot path gains one comparison for each block that is served. It was not timed.

## What is not shown

- A false `repeats`, or an array clock that was wound back, goes unnoticed if both copies are gone too.
- The simulator has no gateways, so their claim is tested only on real processes, after a power cut.
- A run that an earlier release submitted with no tables has no lead, and so is like one with fixed tables. Its sources count as having parted at the upgrade.

## Its state

The commit "Serve input only within a bound, and never give a token a second value" has it all, with its tests, manual and changelog. The next commit reverts it. To take it up, revert that one.
It was held back because it changes every seeded run of the simulator, and there was no time left to trace those.

It was last compiled and run a few commits earlier, and then merged by hand. This is what was run:

| | result |
|---|---|
| The simulator's `lost`, `forgotten`, `endings` and `hosts`, with no excuse for a second value, and with old disks drawn | no promise was broken. 43 of 45 tests passed. The two others lacked coverage, as told above, and have not been run since they were changed |
| Its own tests on real processes, `test_unsure_tokens.py` and `test_power_cut.py` | passed twice |
| The other tests of lost input, of hosts, and of the losses that 572a65b0 stored | passed once |

Next steps:

1. Compile it. Write the golden wire again, with a new cluster version. `adapt_stored_ends` runs for stores before version 32, and must then run for those of 32 too.
2. Migrate the section `ends` if a release has stored it. The commit changes its form with no migration.
3. Run the whole simulator, and fresh `LOST_SEEDS`. Half of the runs with no tables now have a bound, so some tests without a controller will need `fixed_tables`.
4. Run all tests of real processes, and `successors` in `checks/outside`, which was edited but not run.
5. See each planted bug caught, and plant one in the bound on state. Move the marked tests of A400, A401 and A601 to `tests/`.
6. Time the serving of blocks, and the census at 200 nodes.
