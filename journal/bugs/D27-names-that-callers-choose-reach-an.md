# D27: Names that callers choose reach an operator's terminal with their escape codes

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### A watcher or a reader can write to an operator's terminal

Security. P97, P58. One hostile caller.

A subscription's name may have line breaks and escape sequences, through the ordinary client with `read.toml`. So may the host and release in the `Hello` of a caller with `watch.toml`.
`retune status` prints both as they are, and `retune upgrade` prints the second. So the caller can clear the screen, and forge or hide lines. Each repeated 3 of 3.

Cause: wire/bounds.rs checks only lengths, and `columns` (cli/src/text.rs) escapes nothing. A gateway's texts have the same check.

## Fix

The commands spell out control characters in what they print. Cells of tables and lines of `status` spell out line breaks too.

## Tests

[text.rs](../../crates/cli/src/text.rs)

## Cost

Speed was not measured.
