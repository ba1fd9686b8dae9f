# A91: A replacement can misread the VDIF of a running gateway or feed

## Who found it

The fix of [A62](A62-after-replace-packed-samples-are-unpacked.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P215, with no fault. While a gateway or a `feed` of 2-bit VDIF ran, `replace` accepted a program whose `unpack` had another coding than VDIF's.
Its samples were wrong, and flagged as real. With the right coding they were exact.

A source is checked only when it opens, and the run does not record its headers.

## Fix

The slice's record says how its samples are packed. `replace`, and a `remove` that lets a guest take over, are refused if the new main program would misread samples that are stored, or that a running source will send.
Sources also follow the program. A feed stops if a new one would misread the rest of its files. A VDIF gateway checks each frame against the program of its position, so its senders may change their mode with the scan.

## Tests

[test_replaced_unpack.py](../../tests/guests/test_replaced_unpack.py)

## Cost

Until the upgrade is finished the record lacks the packing, so only the sources check. A SPEAD gateway is guarded only by the refusals, and by a check at its start.
