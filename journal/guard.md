# Commit, guard, undo

A new plan takes over at once. The old one makes any output that is late, and a plan that keeps needing that is undone. This has replaced [rehearsals](rehearsal.md) and [the gate](switch-gate.md).

## The problem

A rehearsal needs room for both plans, which a busy cluster lacks. It then fell back on forecasts and probes of links, which withdrew sound plans, and still let bad ones through.

## The design

- **The reader guards.** It asks the old plan for output that is 100 ms late, until the new one has served unaided for a while. An old plan that is slow over one output is asked earlier, even before the cut.
- **State goes both ways.** The old plan's chain borrows the new one's carry, at a position where that has one.
- **An undo pops the log.** The undone plan stays in the view's place for a proposal, with its cut, until the old one has its state back. So no stored form has changed.
  Committing the old plan again under a third epoch was not built: its first carry would wait for the very plan that is stuck.
- **The nodes bear witness.** A reader's complaint counts only if the nodes have given the old plan tasks beyond the cut for 5 s. A pace counts only while work waits on the nodes.

## Figures

These count simulated seeds that stall for over 500 ms in a switch, among those with no gap of 350 ms without one. All seeds count for the frames of 1 s.
**The seeds were seen while tuning,** and the last column is from before the last eight entries of the next section. No fresh seeds were swept.

| case | seeds | rehearsals | first guard | asking without word of the input | state asked no earlier than a unit |
|---|--:|---|---|---|---|
| overload, state, little memory, loops | 99 | 0, worst 430 ms | 0 | 0 | 0, worst 455 ms |
| readers apart | 34 | 0, worst 438 ms | 0 | 0 | 2, up to 519 ms |
| state at 90% of the cores | 20 | 0, worst 309 ms | 3 | 4 | 0, worst 401 ms |
| frames of 0.6 s | 24 | 0, worst 421 ms | 0 | 0 | 0, worst 366 ms |
| frames of 1 s | 24 | 0, with 23 of 48 refused | 4 | 3 | 0, worst 456 ms |
| links with long delays | 19 | 6, up to 1,207 ms | 3 | 0 | 0, worst 373 ms |
| switches called off in the first five rows, of 776 | | 26 | 9 | 11 | 0 |

## What went wrong on the way

- A batch of two units doubled the gap, since a node ranks all the old plan's tasks alike. Batches now grow only while the old plan is quick.
- Little's law took a chain on one node for four tasks in flight. The old plan was asked a second early, won, and the new chain never caught up.
- Word of the input reaches a reader up to 300 ms late, so late answers went unseen, and bad plans passed.
- One task of help let a lying reader undo half of all switches.
- A plan that leaves nodes out takes their input away, and with it an old `dealt` plan's nodes. Such a guard is useless, with stalls of up to 861 ms, so the cost model still judges those switches.
- With the tuner silent during a probation, a slow node that rejoined delayed output by 4.7 s. It may now rescue at any time.
- An old plan with shorter units asked for carry where the undone plan had none. Output stood still for 13 s.
- A sound plan with units of four frames looked late with each, and was undone.
- A plan with frames of 1 s passed, and stalled by itself later. No guard can help then, so the cost model refuses it.
- One long gap under the old plan excused all help, so a plan that overloaded the links was kept. The tuner was blamed first, wrongly.
- On a network that jitters, the old plan won now and then by chance, and a sound drain was undone. Help now fails a plan only if it is frequent, or ends a long gap.
- A slow node gave two long turns in a row to a new plan's untimed tasks, and a reader of the old plan waited 511 ms.

## What is left

- A bad plan costs up to 6 s of delay, where a rehearsal cost none. On 24 model nodes whose links it overloads, the longest gap was 558 ms ([E29](bugs/E29-a-bad-plan-fills-the-links.md)), where a rehearsal kept it under 300. Links do not put the guard's bytes first.
- The new plan's chain must redo all that the old one makes beyond the cut. It could borrow too, but the two might then wait for each other.
- In the least memory with guests, 5 to 8 of 100 seeds stall, for up to 3 s, where the test of [C25](bugs/C25-chain-starts-again.md) allows 4. That was not traced.
- Nothing keeps readers together, so shared work can still be done twice.
- A guest, a replacement and a plan for a lost node are guarded only until their first answer, and cannot be undone.
