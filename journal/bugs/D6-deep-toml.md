# D6: a program of 3 kB aborted the controller with a stack overflow

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on security.

A program with keys of 78 parts, in 40 inline tables within each other, was submitted over HTTP.

## Cause

The TOML parser allows about 80 of each, and the two multiply. Its tree was converted by recursion, and is dropped by recursion, even after a syntax error.

## Fix

Sections and lists may nest 32 deep. Programs, lists from `-D` and plans are parsed, and the parser's tree is dropped, on a stack of 32 MiB of their own (`graph/src/file/tree.rs`).

## Tests

`lang/tests/main/limits.rs`, `deep_nesting_is_refused_on_a_small_stack`, which aborted before; and the case over HTTP in `tests/security/test_http_callers.py`.

## Cost

Each parse maps a stack, of which it touches only what it uses.

## What was tried and failed

Nothing.

## Attacks

Programs of 400 to 900 kB, of open lists, inline tables, both in turn, mismatched brackets, dotted keys and headings, and an expression of 400,000 signs,
were each refused with an error by `retune check` on a stack of 2 MB. A sum of 400,000 terms was worked out.
