# F302: On the smallest disks, a plan with long units can have a source refused

## Who found it

The test of a second host that becomes too small, which avoided it with disks a quarter larger. It was taken for a stall, and was listed as C428.

## How it shows

The disks are just large enough for the program with all its sources. The first plan has long units, and fits while few sources have opened. A later source is then refused as it opens:
"with so many sources the nodes' disks are too small for this program". No fault is needed, nothing is lost, and the message names a `--disk` that will do.

## The cause

`check_new_source` counts the room for the longest unit of the plans in force, although a plan with shorter units would leave room for the source.
A cure would have the source wait for such a plan. No fix was tried.

## Tests

`the_smallest_disks_that_suit_a_program_and_its_sources_do_so_under_its_first_plan` in [hosts.rs](../../crates/sim/tests/main/hosts.rs)
