# F10: On 200 machines, a switch behind 2 TB of backlog stalled for 4.6 s

Open, and not traced. It is a part of [F10](F10-scale-never-reached.md). [The run](../two-hundred-machines.md#the-backlog) had a gap of 1.3 s before the switch too, and the old plan was retired within the long gap.
That may have been [F61](F61-a-timer-retired-a-needed-plan.md), which is fixed. [A later run](../moving-sources-at-scale.md#the-backlog) stalled for 2.1 s, and a fenced source held its input up. Causes of [the one](../what-a-switch-adds.md) and [the other](../takeover-behind-a-backlog.md) were found in the model, and are mended. [The last run](../last-runs-on-200.md#the-backlog) still stalled for 815 ms. A backlog also has [gaps with no switch](../order-of-reads.md).

[many_machines.rs](../../crates/sim/tests/main/many_machines.rs) stages it on 24 model nodes, whose readers pause for 112 s and are 30 s behind at the switch. It passes, with a gap of 366 ms. One attempt to stage it on 48 model nodes starved them so far that the switch did not finish, and was dropped. [backlog.toml](../../scenarios/switches/backlog.toml) is the case for one machine.
