# B50: After a replacement's stage failed, acknowledged input was freed with no output

## Who found it

An independent test of live changes, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

The floor waited only while every output of the run had ended. A queued replacement, a later guest or a second output let it pass.

## Fix

`KeptInput` derives, for each failed output and each of its inputs, the position from which its program would have been the oldest there. The floor, `stop`, `replace` and `status` all ask it. A guest that starts there, or `remove --discard-unread`, ends the wait. Nothing new is stored.
An independent test of the fix found two gaps, both closed: two failed mends counted as each other's heirs, and input that the old program had only peeked at counted as used.
A second, at 4987c335, found five more, all closed. The run could forget the failed guest, and its fault with it. A guest that started with a scan which failed at once counted as its heir. An older best-effort guest counted as a use of the input. The failed firing's own input was freed.
And a failed best-effort guest held the floor at the end of an older program. The tests of these showed that no mend could start at the kept position once another output's reader had passed it.
A third found that a best-effort guest which was added at the fault counted as its mend.

## Tests

[test_kept_input.py](../../tests/guests/test_kept_input.py)

## Cost

A failed scan fills the disks until somebody acts, as a halted run does.
