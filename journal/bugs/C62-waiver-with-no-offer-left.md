# C62: input waited for a host with a hung disk, although the rule of two hosts had been waived

## Status

Fixed before any release had it. Nothing was lost, and no answer was wrong.

## How it showed

Found by an independent tester, who hung the disks of all the nodes on one of two hosts. That is a single fault if the nodes share a disk.
The controller waived [the rule of two hosts](../lost-hosts.md) after 1.5 s, but input stood until the hung nodes were marked down.

The table has the longest pause in acknowledgements, from one run each with real processes on a busy machine.

| nodes on the sound host, and on the hung one | before the rule | with the rule | with this fix |
|---|--:|--:|--:|
| 2 and 2 | under 0.8 s | 1.6 s | 1.7 s |
| 3 and 3 | under 0.8 s | 7.3 s | 2.1 s |
| 4 and 4 | under 0.8 s | 7.3 s | 2.2 s |

With 2 and 3 it stood for 30 s, since the controller waits that long when most disks fail at once.

## Cause

A block is on offer to at most four nodes. Under the rule, every spare must be on another host than the stored copy. So three offers went to the hung host, and none was left when the waiver came.
A node with a hung disk neither refuses an offer nor goes silent, so those offers stayed open.

## Fix

A late block that has reached the limit may still be offered to one more node on the host that has stored it, if the view lets the two pair.

## Tests

The waiver after 1.5 s lost data ([B45](B45-the-rule-of-two-hosts-is.md)), so it has gone, and this fix with it. Input now waits until the hung nodes are marked down.
`test_input_waits_for_a_host_whose_disks_hang_until_it_is_marked_down` in `tests/storage/test_lost_host.py` checks that it goes on then.

## Cost

Such a block may have five copies for a while. The wait of 1.5 s for the waiver remains.

## What was tried and failed

Nothing else was built. A higher limit would only move the bug to larger hosts.

## Attacks

None yet by anybody but its author.
