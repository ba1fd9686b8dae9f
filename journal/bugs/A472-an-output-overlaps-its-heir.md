# A472: An output overlapped its heir

## Who found it

An independent test of the clients' record at 572a65b0, on real processes. Another saw it beside a long sum.

## How it showed, and its cause

An output of samples and sparse flags went on to the next flag. An end was only a position, so it could not lie within a firing that writes several tokens. And `remove GUEST` gave all its outputs the latest of their ends.

## Fix

An end is a position and a number of tokens: [Where an output meets its heir](../handovers.md).

## Tests

- `an_output_has_no_token_beyond_the_start_of_its_replacement` in [ends.rs](../../crates/sim/tests/main/orders/ends.rs)
- `each_output_of_a_guest_that_is_removed_meets_the_heir` in [ends.rs](../../crates/sim/tests/main/orders/ends.rs)

## Cost

Format: a new kind of amendment.
