# C53: replacing a member of etcd left two voters for good

**Status.** Fixed.

**How it showed.** Found by an independent tester of the operator's procedures.
A fourth member was added, one was dropped, and another was restarted with the new lists, all as documented. That one never came back, and `status` did not name it.
Likewise, two of five members that restarted together never came back, in 6 of 10 runs.

**Cause.** The dropped member exited, its supervisor started it again, and `retune etcd` added it as a learner. Its list of members was out of date, so etcd refused to start,
and it kept the only place for a learner. The next member to restart removed itself, and could not be added again. `status` showed only the members that etcd listed.
Of the two that restarted together, both removed themselves, so the list was wrong for whichever became the learner.

**Fix.**

- A member has a mark in etcd from before it removes itself until it is added again. One that is not listed, and has data but no mark, was dropped. It waits, and says so.
- A learner starts with etcd's own list of members, and not with `--members`.
- While another member is a learner, neither `retune etcd` nor `retune rejoin` removes anything.
- If etcd lists fewer members than the controller has addresses, `status` names as down each address that belongs to none.

**Tests.** `test_etcd_members.py` has one for each, and one with five members.

**Cost.** A rejoin writes to etcd twice, so it waits while etcd is out of space. A dropped member is added again only with an empty folder. `status` names its address until the controllers have the new lists.
Of five members, one that restarts while another is dead stays out until that one returns or is dropped, since etcd adds nobody meanwhile. `status` now names both. That is [C59](C59-etcd-member-waits-for-a-dead-one.md).

**What was tried and failed.** Removing a member only while all the others answer was rejected by reading: two of five that restart together would wait for each other.

**Attacks.** An independent tester of restores broke the first mark, which was a file among the member's data. A member that had removed itself, and came back with an older copy of its disk,
took itself for dropped and stayed out (`test_a_member_that_removed_itself_and_comes_back_with_an_old_disk_is_not_taken_for_dropped`). The mark is now a key under `retune-rejoining/`.
The tester also saw the first test fail by chance: a dropped member that starts while it sees no majority runs etcd, which exits. The test now starts it again, as a supervisor does.

## Attacks

By an independent tester, on real processes.
The cases that first showed it passed 7 of 7 runs. In 34 random rounds of restarts, power cuts and old or empty disks, among three or five members, 32 ended with all voting and every acknowledged key present; in the other two a disk was lost while a member was rejoining, which left etcd without a majority, as B21 foresaw.
A member that has removed itself and is then put back from an older copy lacks the mark, so it is told that it was dropped and stays out (3 of 3).
The new test of a replacement failed 7 of 15 runs, and 6 of 6 when the dropped member was made the leader, since it starts that member again before the others have elected one.

A further tester reran the case of the old disk with the mark in etcd, and it passes. No mark was left behind in 11 rounds of a restart and a lost disk.
While etcd was out of space, a member that was restarted with a higher quota stayed out (2 runs of 2), where the code before C53 let it back.
Restarting all three, or compacting and defragmenting the other two, and then disarming the alarm brought it back.
