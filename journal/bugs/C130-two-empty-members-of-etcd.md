# C130: Two empty members of etcd waited, and nothing said what to do

## Who found it

An independent test of long runs and rare failures at c374c22e.

## How it showed, and its cause

Two of three members lost their disks and started empty. Output stopped, although the third had every commit. Both said only that their log was the oldest, and the manual had no step.
`trust-this-disk` in one of them brought the stream back. In both, it had not come back after a minute.

## Fix

It is the impasse of [C60](C60-a-lost-disk-during-a-rejoin.md), with the second empty member in the learner's place. So only the first by name asks for `trust-the-other-voter`, and the other's log names it.
On that word it starts under its old identity, and only the third can be elected. The second then rejoins as a learner.

Going on with no person was not chosen. The two lost disks were a majority, so the third may lack a commit, and somebody who can bring a disk back should get the chance.

## Tests

`test_two_members_that_come_back_empty_name_the_step_and_go_on_from_the_third` in [test_old_etcd_disk.py](../../tests/control/test_old_etcd_disk.py). A third member that lacks the last commit was not staged.

## Cost

It takes a person's word. `retune up --etcd` still refuses such a folder.
