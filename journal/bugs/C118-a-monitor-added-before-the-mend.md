# C118: A best-effort guest that is added at a fault, before the mend, becomes the main program

## Who found it

A test that was written for [C117](C117-a-monitor-took-the-place-of-a-mend.md).

## How it showed, and its cause

A scan failed. A slow guest with state was added with `--best-effort` at the kept position, and then the mend. The slow guest was never evicted, and the stream stopped on full disks. As the main program, it also labels dumps.

The main program follows from the graph, which does not know that a guest is best-effort. Subscriptions do, but they can change, and labels must not. A fix needs the flag in the guest's stored entry.
To choose the last guest that joined would only move the bug to a monitor that is added just after the mend.

## Fix

[The main program is a stated fact](../main-program.md). `add --best-effort` writes no term, and is never a mend.

## Tests

[test_heirs.py](../../tests/guests/test_heirs.py)
