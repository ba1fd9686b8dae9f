# C263: The reference panics on some amended runs that lost input

## Who found it

A sweep of drawn faults beside a double loss, when [a run began to outlive lost input](../lost-input.md).

## How it shows

`LossyInterpreter::run`, which `retune reference --losses` also uses, panics with "the token is still held". Seven of 700 drawn seeds did so, all with guests or other changes of the program drawn.
The outputs of those runs are therefore unchecked. It has been seen only in the simulator.

## The cause

It has not been traced, and no fix was tried. It seems to take a restart of state and a guest that was removed.

## Tests

`the_reference_follows_an_amended_run_through_a_loss` in [lost.rs](../../crates/sim/tests/main/lost.rs)
