# A544: A guest could pair samples with the flags of others

## Who found it

A lead from an independent test of changes to a running program at 572a65b0, which the test below confirmed.

## How it showed, and its cause

Each input of a guest begins with its own next token. Started at 4,097, a program with a flag for every 256 samples took the flag of 4,352 for its first sample, and so on for ever.

## Fix

Such a guest is refused if one of its outputs depends on both an input and its flags. To round the start up would have changed what `--at` means, and to refuse every start between two tokens would have refused most times of day for `live.toml`, which keeps the two apart.
Other inputs of different rates are left as they are, since nothing says that their tokens belong together. `add` prints where each begins.

## Tests

`test_a_replacement_does_not_pair_samples_with_the_flags_of_others` in [test_replace.py](../../tests/guests/test_replace.py)

## Cost

A mend of such a program that must start between two flags needs `--force`, or must keep samples and flags apart.
