# The words of older entries

Entries that were written before [the reshaping](reshaping.md) use these words. The code has since taken the usual names for many of them,
and [the manual](../docs/architecture.md#glossary) keeps only those that a newcomer needs.

| word | meaning |
|---|---|
| token, stream, stage, firing | A stage fires, reading and writing tokens on streams. A token is a dense array with named axes. |
| position | The graph's one clock, in tokens of its first input. What lies *before* a position is all that can be computed from the input before it. |
| name, part | Which value; and the value with its bytes. |
| slice, region, lane | Ranges of some axes, by name; the same for one token's shape; one point on a stage's independent axes. |
| table, version | Values that a stage reads and an operator can replace. A version holds from a position on. |
| carry, snapshot | All that passes a position apart from input: state, and tokens that sequential stages wrote and others still need. A snapshot is a stored carry. |
| chain, stretch | The tasks of one shard with state form a chain, and each passes its carry to the next. A node that must catch up works through a bounded stretch of it at a time. |
| pin, spill | What readers are about to need from state is *pinned* in the cache. If it does not fit, it is *spilled*: copied to the node's own disk, which is only a larger cache. |
| fold, part, held | A fold reduces many tokens to one. The graph's builder rewrites a long one into partial results for each part, and a running total. Tokens for any other long firing are held in the carry. |
| plan, piece, shard, team | A plan fuses stages into pieces. A piece runs on the holders of its input, or is cut along axes into shards, which make up a team. |
| unit, task, tile | A piece's work over one span of positions; one shard of that; one cache-sized step of a task. |
| job, want, ask | A job is a task of one epoch. A want is a standing request for a name at one node. An ask is the asker's record of all its wants for that name. |
| segment | Stages in a row of one piece that a single kernel carries out. |
| subgraph, period | Small stages of one piece that are compiled into one loop. One turn of it is a period of their static schedule. |
| errand | Slow work that the controller gives to another thread: checking a program, making a plan, or a decision of the tuner. |
| layout, share | One of five rules that derive pieces from a graph. A share is a team's part of the units. |
| epoch, cut | A plan's number, and the position from which it serves output. |
| transit, trial | The time that one output takes through a plan, with nothing ahead of it. The time after a cut in which the old plan stands by. |
| frame, block, source | Input is cut by time into frames. One source's slice of a frame is a block. |
| incarnation, survey | One life of a source. Before it writes, it surveys the nodes for what earlier ones left, and adopts that. An older block *stands* as far as it was found, and beyond that is *overruled*. |
| census, seal | The leader asks the nodes what they hold before a fill, a plain stop or removal, an adoption, or the end of a stream. For a stop it also seals them: they take no new input until they know what it decided. |
| label, receipt | A label says exactly which block is meant. A receipt is a node's word that it has synced it. |
| body, parcel | A block travels and rests as a *body*, which may be packed. A parcel is a value that has arrived, and is yet to be unpacked. |
| strip | Up to 16 antennas of a packed block, which a kernel can unpack without the others. |
| dealer, ring | The dealer gives each frame to the nodes that would finish it first, just before it is sent. While it is silent, frames go round a committed ring. |
| candidate, holder | A frame has three candidates: two holders and a spare. A block is *settled* once it is known to be on two nodes. |
| jury, vote, renewal | A source that is no member has a few nodes as its jury. They vote for one content of each frame, and holders take a block only with a quorum: most of them, or half with the *chair* that the leader names once the others are gone. To get a new jury, the source *renews* itself as a new incarnation. |
| offer, grant | A source offers a block, and sends it when the node grants it. |
| bid, takeover | The node that runs a frame's task tells the other candidates when it will be done. One of them takes it over if it is late. |
| circuit, lap | With more than 64 nodes, frames go round the nodes in laps, so that holders and teams are neighbours and links stay few. |
| consumer, subscription | A consumer reads an output. Its subscription is the durable record of how far it has confirmed. |
| floor, limit, horizon | These are *marks*, which the controller moves all the time. Output before the floor is confirmed, and its input is freed. Sources stop at the limit. Tables are final before the horizon. |
| gateway, heap, flag | A gateway turns digitisers' heaps into a source. It decides once what each position holds, and flags what never arrived. |
| standby | A second gateway that hears the same heaps, supplies those that the active one misses over a direct link, and takes over if that stops. |
| absent, filler, fill | A source can be declared absent. A filler is an incarnation of it that writes zeros, and a fill is the record of where. |
| guest, tap, amendment, revision | A guest is a program that joins the running one, and a tap is the stage by which it reads one of the host's streams. Adding and removing are amendments. The graph after so many of them is a revision. |
| view, outlook, run | All that the controller has committed; that, with what a process works out from it; one submission of a program. |
| probe, scrub | A node probes a disk that it suspects, by writing and reading back. To scrub is to reread all blocks slowly, to find rot. |
| roster, doubt | The nodes in the view. One that went down or restarted is in doubt until its blocks are known to be on two others, or the same process is back. |
| written off, expelled | The operator can write off a node that is down, accepting the loss of its blocks. Once a source has gone on without it, it is expelled until the run ends. |
| state machine, shell, link | A state machine is a protocol without I/O. A shell gives it a clock, disks and links, which are connections to peers. |
| ledger | The controller's bounded record of recent requests and their answers, by which one that arrives twice acts once. |
| watcher | A caller that asks for values without a subscription. Work that only watchers want comes last. |
| uplink | What every node and client has: its link to the controller, its view, and its opinion of its peers. |
