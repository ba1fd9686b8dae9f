# B511: Tokens were in neither output when a guest took over the output that it read

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

Only guests that read a stream upstream of the output counted as its heirs. One that read the output itself, or another guest, did not, so a filter's last seven tokens were never made.

## Fix

Any guest that starts there and shares an input is an heir: [Where an output meets its heir](../handovers.md).

## Tests

- `an_output_has_every_token_before_a_guest_that_reads_it_or_what_is_made_of_it` in [ends.rs](../../crates/sim/tests/main/orders/ends.rs)

## Cost

None.
