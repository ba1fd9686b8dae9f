# F12: `cargo run --release -- demo`, the README's first command, did not run

## Status

Fixed.

## How it showed

Found by a trial of the README in a fresh clone. Who made it is not recorded.

In a fresh clone, Cargo said that it "could not determine which binary to run", and listed `cluster`, `handlers`, `retune` and `wire`.
a789985 has the same binaries and the same line in its README.

## Cause

The three fuzzers are binaries of a default member of the workspace. Cargo counts them, although they are built only with a feature.
The tests run the demo from a binary that is already built, so none of them met this.

## Fix

`crates/cli/Cargo.toml` names `retune` as its `default-run`.

## Tests

`a_bare_cargo_run_means_the_command` in `xtask/src/tidy.rs`, which failed without the fix. It reads the manifests, and does not start Cargo.
With the fix the command itself passed in that clone, also with `RETUNE_KERNELS=avx2`.

## Cost

None.

## What was tried and failed

Nothing.
