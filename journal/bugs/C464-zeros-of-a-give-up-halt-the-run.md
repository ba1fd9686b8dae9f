# C464: The zeros of a give-up fault a stage, and halt the run

## Status

Open. No fix was tried.

## Who found it

An independent test of the promises under load at 572a65b0, five times in five.

## How it shows, and its cause

A written stage divides by its input, of which no sample is zero. After `give-up` it fails on the zeros, in tokens that would have been withheld. The run halts, and later input must be discarded.

Readers ask for withheld tokens as for any others, and the leader does not ask what a failed firing had read.

## What to try

Ask for no token that is withheld, and pass over a fault in a firing that reads lost input. A stage with state must still get past those firings.

## Tests

[test_storage_zeros_fault.py](../../checks/finds/storage/test_storage_zeros_fault.py), marked
