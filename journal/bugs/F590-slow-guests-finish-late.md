# F590: A run with two very slow guests took over nine times its length

## Status

Open, and not traced. Every output that came was exact.

## Who found it

An existing test of the simulator. It first showed at 16d6ff95, after the census of lost input and other changes had added to the messages of every run, and so had shifted each seed's draws. It shows with and without [the changes to the probation and the dealer](../lucky-frames.md). Whether 572a65b0 has it on other seeds was not tried.

## How it shows

A run of 60 s has two guests, whose frames take one core 1.5 s where one comes every 0.1 s. In seed 24 of 32, the sources had sent 98% when the simulator's limit of 541 s came. `status` waited for the nodes to work off input, with outputs 56 s late.

## Tests

`a_slow_guest_is_not_evicted_while_a_reader_relies_on_it` in [slow_guests.rs](../../crates/sim/tests/main/slow_guests.rs), marked for that seed alone
