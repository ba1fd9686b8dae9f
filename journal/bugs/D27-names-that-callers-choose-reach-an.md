# D27: Names that callers choose reach an operator's terminal with their escape codes

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

### A watcher or a reader can write to an operator's terminal

Security. P97, P58. One hostile caller.

A subscription's name may have line breaks and escape sequences, through the ordinary client with `read.toml`. So may the host and release in the `Hello` of a caller with `watch.toml`.
`retune status` prints both as they are, and `retune upgrade` prints the second. So the caller can clear the screen, and forge or hide lines. Each repeated 3 of 3.

Cause: wire/bounds.rs checks only lengths, and `columns` (cli/src/text.rs) escapes nothing. A gateway's texts have the same check.

Fix: escape control characters wherever such text is printed.

Tests: `test_guards_text.py`.

## Tests

- [test_a_watcher_cannot_command_an_operators_terminal](../../checks/finds/guards/test_guards_text.py)
- [test_the_name_of_a_subscription_cannot_command_an_operators_terminal](../../checks/finds/guards/test_guards_text.py)
