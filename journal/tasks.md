# Naming tasks, and proving that they cannot deadlock

**The problem.** A graph's period can be enormous, plans change at any position, and input below the floor is
gone. Any node must still work out alone, thousands of times a second, what a unit needs and who makes it.

**What we do.** A task is found by working back from the tokens that it must make. Sequential stages run exactly
the firings between two fronts; other stages run whatever those and the results need, history included.
`cargo run --release -p retune-compiler --example planning_speed -- programs/search.toml 1000` gives 0.7 µs for a
task, 0.3 µs for its home frame, and 0.2 to 1.9 µs for the makers of a name (1 to 32 shards).
`Graph::position_of` began as a bisection over fronts. It now works back from the token to the input in one pass.

## A stage without state inside a sequential piece

If another piece peeks into such a stage's tokens, the history below the floor is in no snapshot, and the task
that made it cannot run again. We could give sequential pieces a second kind of task for below the floor, or
refuse the plan. We refuse it: the stage can always have a piece of its own, and nodes keep one rule, that a
value is either in the snapshot or can be computed again.

## Cutting a loop

A cycle of pieces is safe if one edge on it never needs the current unit. Trying units until the pattern repeats
would be exact, but can take a whole period. We bound each stage's firings between two straight lines instead.
That is exact where rates are one to one (a delay of 32 allows a span of 32, and 31 does not) and cautious
elsewhere. To see that the property test would notice a wrong bound, we loosened it by two tokens: seed 107
failed.

## A deadlock between two sound plans

We had assumed that a carry should always come from the plan in force at its position. The property test
overflowed its stack, and a check for cycles found a task that waited for itself (seed 767). It can happen so:
a stateless unit of the old plan reaches past the cut, and needs old sequential tasks beyond it. Those ask the new
plan for their carry. That has fused their stage with a later one, whose carry at the cut awaits the stateless unit.
The rule now is that a task never takes carry from a later plan than its own, so waits only ever point back
in the log. The price is a few units done twice at a switch.

## Evidence

`crates/exec/tests/main/random.rs` runs 4,000 random graphs, each cut at up to three random positions into
random plans, with table versions, uneven ends, rising floors and misaligned parts. `RETUNE_SEEDS=30000` passed
too. An off-by-one that we planted in the handling of table versions was caught only by the telescope's own
test, because no random stage offered a kernel for several stages. Since then a third of the graphs get one,
and seed 312 catches it.
