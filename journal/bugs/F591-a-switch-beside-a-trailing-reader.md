# F591: A switch was refused beside a reader that trails

## Status

Open, and not traced. Output did not stall.

## Who found it

An existing test of the simulator. It first showed at 16d6ff95, after the census of lost input and other changes had added to the messages of every run, and so had shifted each seed's draws. It shows with and without [the changes to the probation and the dealer](../lucky-frames.md). Whether 572a65b0 has it on other seeds was not tried.

## How it shows

A program with feedback switches every 2 s, while one reader trails by 60 s. One switch of 117 was refused, because "earlier switches are still under way, and output needs the oldest of their plans".

## Tests

`a_reader_that_trails_holds_up_neither_the_punctual_one_nor_the_switches` in [switches.rs](../../crates/sim/tests/main/switches.rs), marked for one refusal
