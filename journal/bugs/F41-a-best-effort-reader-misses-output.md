# F41: A best-effort reader missed output too soon, and a host on small disks waited for a best-effort guest

## Who found it

An independent test of clients' records, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

A reader that trailed by 4.4 s missed output on nearly empty disks. It was lent two windows, and a window is cut to fit the nodes' memory.

With disks for a second of input, the host's output stopped for 1.1 s, since no guest was evicted before a snapshot had waited a second for it.

## Fix

The loan is worked out from the input's rate. Once the disks are full, a snapshot waits only 250 ms. It must wait a little, or every guest beside a slow reader would be evicted.

An independent test at 86724841 found that a reader 3.5 s behind still missed 1.2 s when input paused or ended, and 3.3 s when the controller restarted. The rate then falls to zero.
So the loan is now [timed](../../crates/protocol/src/controller/progress/loan.rs) as well: input stays for 6 s after the others have confirmed its output. For its first 6 s, a leader counts every best-effort reader as connected.

## Tests

[test_best_effort_slack.py](../../tests/guests/test_best_effort_slack.py)

## Cost

On full disks, a best-effort guest with state is evicted sooner. After a change of leader, a best-effort subscription can keep up to a quarter of the spare room for 6 s.
