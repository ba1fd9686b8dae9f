# A542: A guest that read the corrected stream could inherit the same gains, and apply them twice

## Who found it

Reading the code for A470. The model of the manual then found a second way, by a guest that came between.

## How it showed, and its cause

Tables were matched by name alone. A guest that took over with a table `gains` of its own was linked to the `gains` behind the stream that it read.

## Fix

A guest does not inherit a table that its outputs depend on already.

## Tests

- `a_guest_that_borrows_the_gains_does_not_inherit_them_too` in [tables.rs](../../crates/sim/tests/main/orders/tables.rs)

## Cost

None.
