# C6: after one crash, a restarted source waited for a person, and could stop repair

## Status

Fixed. The case in which the second node has restarted is [C34](C34-one-crash-and-a-restart.md), and is open.

## How it showed

Found by the review of a789985, in its part on storage.

One node died for good. Another had been drained, stopped and started again, or had only paused for three seconds. All input was there, yet no source
could open until `retune forget --accept-loss`. And after a power cut that left one node dead, a waiting source stopped the repair of acknowledged blocks, and their output.

## Cause

Every node that came back stayed in doubt, and with two in doubt and one of them away, no survey ends and no doubt is cleared.
While a survey was undecided, the fence refused every copy of a block that a restarted node did not know to be settled.

## Fix

- A node that restarts is not doubted if nobody relied on it: it was drained, or it was down and its copies had been restored.
- A node that comes back as the same process loses the doubt that its silence caused. It keeps one that an earlier restart caused.
- The fence lets through a copy of a block whose tokens are all known to be acknowledged. For whole frames, the first fix of [A20](A20-planted-blocks.md) had brought that already.

## Tests

The three tests of `storage/test_doubt.py`, which showed it, and two unit tests in `controller/membership.rs`, which fail without the fix.

## Cost

A member of the roster takes one more byte, so the formats of the control store and of the messages have changed.

## What was tried and failed

Nothing. If one node is dead and another has *restarted* before the repair ended, a source still waits for a person. That node's disk could be an old one,
which looks just the same. Meanwhile, blocks that the controller never heard to be acknowledged keep their one copy.

## Attacks

By reading: a node that is marked down and goes on with an old view, one that returns while another is dead or has restarted, and one whose disk has failed under the same process.
No way was found to lose an acknowledged block. 1,500 fresh seeds of the simulator held, with 631 disks destroyed.
