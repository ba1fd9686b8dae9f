# Commit, guard, undo

A new plan takes over at once. The old one makes any output that is late, and a plan that keeps needing that is undone. This has replaced [rehearsals](rehearsal.md) and [the gate](switch-gate.md).
