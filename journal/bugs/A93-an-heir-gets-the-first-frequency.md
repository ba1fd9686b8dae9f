# A93: A guest that takes over at its own start gets the first program's frequency

## Status

Open. No fix has been tried.

## Who found it

An independent test of the fix of [A62](A62-after-replace-packed-samples-are-unpacked.md), at fef8b1a9.

## How it showed, and its cause

A run of 1,400 MHz was replaced by a scan of 800 MHz. A guest with no `frequency` was added, and the scan was removed at that guest's start. The guest's labels and dumps then said 1,400 MHz.

`client/src/stated.rs` takes any guest that is the main program at its own start for a replacement.

## Tests

- [test_a_guest_that_takes_over_at_its_start_keeps_its_frequency](../../checks/finds/remainders/test_remainders_heirs_label.py)
