# C263: The reference panicked on some amended runs that lost input

## Who found it

A sweep of drawn faults beside a double loss, when [a run began to outlive lost input](../lost-input.md).

## How it showed

`LossyInterpreter::run`, which `retune reference --losses` also uses, panics with "the token is still held". Seven of 700 drawn seeds did so, all with guests or other changes of the program drawn.

## The cause

An interpreter that resumed beyond a guest's removal held none of the tokens that the guest's stages read, but still fired them. It now leaves such stages alone.

## Tests

`the_reference_follows_a_run_whose_state_begins_again_after_a_guest_was_removed` in [lost.rs](../../crates/sim/tests/main/lost.rs)
