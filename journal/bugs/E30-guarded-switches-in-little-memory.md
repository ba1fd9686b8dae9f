# E30: Guarded switches stall more often in the least memory

## Who found it

An existing test, which passed until [the guard](../guard.md) replaced rehearsals.

## How it shows

Three nodes have the least memory that `submit` accepts, and guests come and go. Of 100 seeds, 5 to 8 stall in a switch, for up to 3 s. The test allows 4, which are those of [C25](C25-chain-starts-again.md).

## The cause

In four of eight stalls the reader was a guest's, and had had only its first few tokens. That looks like the case in C25, in which those need no input, and the next wait for the backlog.
It has not been traced further, and no fix was tried. The old plan now stays beside the new one for longer, so both may compete for memory.

## Tests

`switches_do_not_stall_where_guests_have_filled_the_memory` in [state.rs](../../crates/sim/tests/main/state.rs). Its mark excuses at most 16 seeds of 100, and no stall of 3.5 s or more.
