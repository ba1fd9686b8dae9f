# A27: A DADA header's `ENDIAN` and a negative `BW` were ignored

**Status.** Fixed.

**How it showed.** Found by an independent tester, as a suspicion that a test then confirmed.
Files with `ENDIAN BIG` were read as little-endian. A lower sideband was fed without a word to a program whose `frequency` is of an upper one, so its channels would be labelled in reverse.

**Cause.** Neither key was read.

**Fix.** Values of more than 8 bits are refused unless they are little-endian. `feed` refuses a negative `BW` if the program has a `frequency`.

**Tests.** `values_in_another_byte_order_are_refused` in `crates/formats/tests/main/dada.rs`, and `test_a_lower_sideband_is_not_taken_for_an_upper_one` in `tests/ingest/test_feeding.py`.

**Cost.** Such files must be rewritten.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
A DADA dump was fed back unchanged. A file of 32-bit values was refused with `ENDIAN` as `BIG` or `big`, and taken as `Little` or with a comment; one of 8-bit values was taken with `BIG`.
A negative `BW` was refused only where the program has a `frequency`.
