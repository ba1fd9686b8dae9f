# The program file and its checks

**The problem.** Every process must build the same graph from the same text, people must enjoy writing that text, and
no text may crash a controller, which builds whatever it is sent.

## Decisions

**A tree with places, not serde structs.** A stage's arguments depend on its kind, and nearly every error is found long
after parsing. So the file stays a tree of values with their places, and a kind asks its `Site` for what it wants.
Whatever it never asked for is a slip, and what it did ask for is the list for "did you mean". No kind has a schema to
keep in step with its code.

**Edges are written where they are read** (`from = ...`), not in a list of their own. A chain then reads from top to
bottom, and a rate or shape error has one line to point at.

**Arguments do not default to a parameter of the same name.** It would save `channels = "channels"`, but adding a
parameter called `taps` would silently change every filter in the file.

**Ranges of integers are proved, with tables taken to fill their types,** since a table can be replaced during a run. An
input cannot declare a narrower range: nothing would enforce it, and a broken promise would give wrong answers. `clamp`
does the same job honestly.

**A loop's types are guessed, and worked out again until they come true.** The first version gave up on growing bounds
after three rounds and took the whole type. That refused a safe loop: an i32 integrator clamped to ±10⁸. Now bounds
double each round, so they meet the clamp, at the cost of up to 80 rounds in place of 12.

**Deadlock is decided by firing the loop,** greedily and in batches, through one period of the loop alone. Closed
formulas are only sufficient once stages peek, and would refuse loops with no slack. Firing also gives the least delay
that works, by bisection, which the error quotes. A property test checks both against firing one step at a time, on
3,000 rings. A period can be astronomical, so the search gives up after 10⁷ steps and asks for a longer delay.

**Stages that no output needs are refused.** They are nearly always slips, and one with state would be in every
snapshot while nothing ever pulled it along.

## What attacking it found

`file::fuzz` runs under a limit on memory and processor time.

- A valid loop of 1,000 stages, written in reverse order, used up the liveness search's patience, because each pass moved
  tokens one stage. The search now follows the loop's order.
- Found while writing those cases, before they ran to that point: 1,000 stages that share a list of 400,000 coefficients
  would each have kept a copy (1.6 GB). Listed tables are now read once, and a parameter is limited to 4 KiB.
- The suite mutates 40,000 programs a word at a time. One run of 1,500,000 (`FUZZ_CASES`) found no panic.

The timeline and the copy routine were checked against the interpreter on 1,000 random graphs, and against a copy of one
element at a time on 5,000 boxes. Neither had a bug.
