# A91: A replacement can misread the VDIF of a running gateway or feed

## Status

Open. The fix that is suggested below is untried.

## Who found it

The fix of [A62](A62-after-replace-packed-samples-are-unpacked.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P215, with no fault. While a gateway or a `feed` of 2-bit VDIF ran, `replace` accepted a program whose `unpack` had another coding than VDIF's.
Its samples were wrong, and flagged as real. With the right coding they were exact.

A source is checked only when it opens, and the run does not record its headers.

## Fix

Let a source check each later main program before it sends that program's samples. Or record the headers' packing in the run, so that `replace` can refuse.

## Tests

- [test_a_replacement_does_not_misread_a_running_source](../../checks/finds/remainders/test_remainders_unpack.py)
