# State is pulled by name like everything else

## The problem

A stateful stage must move to new owners, split differently, with no stall; survive a crash; and let the floor
rise. The design had a mechanism for each: the new owner catches up from a snapshot while the old one runs on,
owners push snapshots, and a cut after a failure lies back at the oldest unfinished position.

## What we did instead

One definition does all three. The *carry* at a position (`Graph::carry`) is every state, plus the tokens of
sequential stages that later firings still need. It depends on the graph alone, so it has names that no plan can change.

- **A switch.** The new plan's first task asks for the carry at the cut, and routing sends that to the old plan's last
  tasks, slice by slice. There is no catching up, and no work is done twice.
- **A crash.** The stand-in asks itself for the carry of the unit before, and so on back to the floor, where routing
  points at the snapshot. Replay is ordinary recursion.
- **A snapshot.** The controller names two nodes, which pull the carry as a consumer would, and write it down.
  We first meant the owners to push. But a push that is lost with its owner is never repeated, and if every
  snapshot in the window is lost that way, the floor never moves again. A pull has somebody waiting for it.
- **After a failure the cut goes forward too.** Routing already passes over dead nodes, so the old plan is never
  stuck, and a cut backwards would only throw away the survivors' state.

## Positions run forwards

We tried on paper to give each stage the firings `position × rate`. Then a stage that peeks needs tokens from the
*next* unit of the stateful stage before it, and units of one piece wait for each other. Defining what lies before a
position as *all that can be computed from the input before it* (`graph/src/timeline.rs`) makes every dependency
point backwards. The price is that a unit of channelizer output straddles two outputs, so a corner turn
sends two messages where one would do.

## A wrong guess

We argued that asking "whichever plan ran before this position" could not loop, because the position falls with
every step. The compiler's property test found a cycle at seed 767: an old plan's task beyond the cut, needed by a
unit that straddles it, asked the new plan, which was waiting for the old plan's carry at the cut. A task now never
takes carry from a later plan than its own.
