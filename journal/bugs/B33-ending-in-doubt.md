# B33: a gateway that ended while it doubted a jump dropped the samples beyond it

## Status

Fixed.

## How it showed

Found by an independent tester of the clients.
One of a gateway's two digitisers was dead, and the other began 2 s after the origin. After 100 heaps came SIGTERM, or the end of the stream.
The gateway exited with 0 and counted all 100 as used, but settled only 15.

## Cause

A gateway that ends settles nothing that is over 16 heaps ahead of its clock, since that may be a stray. The clock had not yet believed the jump, which takes a minute for one digitiser among several.

## Fix

`Window::cut_off` first has the doubt decided. At the end of the stream it believes a jump that nobody has contradicted, since nobody can be made late any more.
After a signal it goes on listening until the jump is believed or contradicted, for a minute at most. To believe it at once could make the other digitisers late for its successor.
At first it believed any jump after that minute, which was [B38](B38-strays-at-a-stop.md).

## Tests

`test_a_gateway_that_ends_while_it_doubts_a_jump_...` in `tests/gateway/test_gateway_packets.py` failed before, for both ends.
`a_receiver_that_ends_while_it_doubts_a_jump_...` and the test after it are in `crates/formats/tests/main/spead.rs`.

## Cost

Such a gateway takes up to a minute longer to stop. A second signal ends it at once, with an error. A standby still stays for only 10 s.

## What was tried and failed

Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes, and the regression tests passed seven runs of seven on a crowded core. A gateway that was stopped in doubt ended rightly when the other digitisers came back, when they contradicted the jump, beside a standby, and at a second signal.
The same loss remained with no jump: after one of two digitisers has died, the clock trails the other by `--wait`, so an ending gateway dropped its last 85 heaps and no count showed it (4 runs of 4).
The fix also brought a loss: a signal makes a gateway believe two stray heaps that a running one never would, and its successor then found all 400 heaps of the right digitisers late (3 runs of 3, and none before the fix).
