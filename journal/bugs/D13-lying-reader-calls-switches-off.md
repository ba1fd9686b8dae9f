# D13: a reader that lies about a trial has switches called off

## Status

Fixed. [Rehearsals](../rehearsal.md) have replaced the trial, and a plan is withdrawn only for what nodes have measured. A reader can only say whether a shadow has kept up with it.
If it denies that, the plan is committed a little later, at a new cut. If it is the only reader and affirms that falsely, it gets the plan that it vouched for.
`the_only_reader_of_an_output_has_no_switch_called_off_by_lying` passes. The rest of this page is about the earlier, partial fix, whose code is gone.

## How it showed

Found by an attack on the fix of [E7](E7-slow-links.md).

In the simulator, one of two readers reported that every new plan kept being late. The operator's switches were called off, although [security.md](../../docs/security.md#bad-callers)
says that a caller cannot harm those with another right. The tuner's switches are judged in the same way.

## Cause

[The trial](E7-slow-links.md) went by the reader that had needed most help, and took its word. No node can check that: a reader can take its answers slowly, and ask for the old plan's work.

## Fix

In `controller/trial.rs`, a complaint calls nothing off if every shard that works for that reader also works for a punctual reader of the same output that has none.
The complaint may still be true, so the old plan stays, and goes on making that reader's late outputs, with no limit of time and through later switches.
A reader that has failed a plan no longer passes it by a lucky streak (`consumer/trial.rs`).

`switch` and `retune why` name the subscription that complained. A reader without a subscription has no say, so `retune unsubscribe` silences one until it subscribes again.

**What is left.** A liar still has a switch called off if it is the only reader of its output or of a shard, or is over half a window ahead of the others.
Two liars can do so from the second switch on, as only one old plan is kept. `switch --stop-the-world`, a drain, a guest and the plan after the loss of a node cannot be called off.

## Tests

In `slow_plans::` of the simulator:

- `a_reader_that_lies_about_its_trials_has_no_switch_called_off`, which failed without the fix, and `the_plan_that_stays_for_a_liar_holds_up_no_later_switch`.
- `a_reader_whose_true_complaint_is_contradicted_keeps_the_old_plan_and_does_not_stall`, on slow links, with a control in which the switch is called off.
- `the_only_reader_of_an_output_has_no_switch_called_off_by_lying`, marked as open.

None of this was staged on real processes.

## Cost

- With several readers of one output, a bad switch is called off when the last of them has had seven helps, and not the first.
- A liar can keep one old plan's kernels in the nodes' memory, and have the nodes work for it. A later switch may then be refused for want of memory.
- A liar can now vouch for a plan that an honest reader finds late. That reader keeps the old plan's help, but its delay grows if the new plan cannot keep up, until somebody switches again.
- The old plan goes at a drain, an amendment, `--stop-the-world`, or the loss of one of its nodes or of the leader, or if three plans are in force 20 s after a switch. That reader then has the new plan's own gaps.

## What was tried and failed

- **Keeping the old plan, and no more.** After 37 s of help an honest reader passed the bad plan by luck, lost the old one, and stalled for 0.67 s. Hence the rule on streaks.
- **Never calling off** would close the rest, and was weighed but not built. The old plan's help is slower than the input by design, so an honest lone reader of a plan that cannot keep up would fall behind, and in the end stop
  the sources. That is worse than the bug. The right `read` can stop the whole stream anyway, by confirming nothing.
- **The nodes' word** was not built either. It would catch only a liar that does not bother to ask the old plan.

## Attacks

In the simulator, beside a plan that is kept for a liar, with state and without:

- **Broken, and mended:** the liar could have all later switches refused, and with state put a drain off for ever ([D25](D25-lying-reader-keeps-an-old-plan.md)).
- **Held:** `--stop-the-world` and a switch under a new leader (`a_plan_that_stays_for_a_liar_gives_way_to_a_stopped_world_and_under_a_new_leader`), and a drain without state.
  A guest joined in 8 of 8 seeds. A second one, asked for 8 s later, joined in 4, and in 3 of those only when the first one's trial had run out. The other 4 were not traced; the simulator often states a start that soon passes.
- **Only read:** `stop` forgets the plan, and the floor does not depend on it. With state, a new leader too keeps the old plan for a reader that needs it.
- With complaints always upheld, `the_plan_that_stays_for_a_liar_holds_up_no_later_switch` and `a_reader_whose_true_complaint_is_contradicted_keeps_the_old_plan_and_does_not_stall` fail.
  The latter also fails if the plan is not kept. The former passes without `has_gone_by` in `controller/switch.rs`.
