# C60: one restart of a member of etcd and one lost disk left etcd without a majority for good

**Status.** Open. There is now a way out, but a person must take it. Nothing is lost while it waits.

**How it showed.** Found by an independent tester of restores. [B21](B21-old-etcd-disk.md) had foreseen it.
One of three members restarted, and before it voted again another lost its disk. No majority ever formed, so acknowledged input could not be read.

**Cause.** While a member rejoins there are two voters. The empty one waited for a majority, which could not form without it.

**Fix.** `Impasse` in `local/src/etcd/guard.rs`. If all three guards answer, one member is rejoining, one is empty, and the third has the newest log, then the third has every commit,
unless its disk has gone back too. The learner stops, so that it cannot be elected. On a person's word, the empty one starts under its old identity. Only the third can win, and it commits nothing before the empty one has its whole log.
A member now counts as rejoining from when its data are set aside, and not only once it has been added.

**What is left.** That word is needed. And two short moments take a further step. The disk is lost when the rejoining member has been removed but has not heard so. Or it is lost when that member has an entry that the third lacks,
which may be a commit if it has just been promoted. The second was staged only with a promoted member. [operations.md](../../docs/operations.md#members-of-etcd) has the way out of both.

The last step of that way could lose a commit: one that only the lost disk and the rejoining member had, before that member had heard of its promotion. A controller now reports a commit that follows a change of voters only after one more write (`outlast_promotion`). Whoever stores that write has the commit and knows of the promotion.
The loss itself was never staged, so this rests on reasoning. A test in [etcd.rs](../../crates/controller/tests/main/etcd.rs) shows the second write. Each commit costs one more call to etcd, for the list of members.

**Tests.** In `tests/control/test_old_etcd_disk.py`: `test_a_disk_is_lost_while_another_member_rejoins`, `test_an_empty_member_does_not_help_to_outvote_one_that_was_just_promoted`,
and `test_a_disk_is_lost_just_as_another_member_removes_itself`, which is expected to fail unless a person helps. The rule has a unit test.
Before the word was asked for, in 24 rounds with two writers, the disk was lost at a random time after the data were set aside. All three voted again within 12 s, and no acknowledged write was missing.

**Cost.** A learner asks the other guards for their logs every 2 s.

**What was tried and failed.** At first the empty member went on without a person's word. It then voted before it had caught up, and had the third disk been an old copy, etcd would have gone on from that copy. A wait is the lesser harm.
`--force-new-cluster` on the third was rejected: it drops the entries that a member does not know to be committed, and a follower hears of a commit after the client does.

A restart without a rejoin was tried too, since it never leaves only two voters. A script started the member on its own disk once both others had answered a linearizable read, so that each had every commit. Another member lost its disk in between.
All 6 rounds recovered with no person, and kept the update. But in all 3 whose disk was an old copy, that member cast a vote before it had caught up, which [the guarantees](../../docs/guarantees.md) rule out.
A note in shared memory, as nodes have, cannot exclude an old disk: the guard does not see etcd's syncs, and may die with it.

## Attacks

By an independent tester, on real processes.
An independent tester ran 11 rounds under a writer, in which one member restarted and another lost its disk up to a second after the first had set its data aside.
In 7 the empty member asked for a person's word. For the 3 s that the word was held back, it stored nothing and no write was acknowledged.
After the word all three voted within 15 s, the other 4 rounds needed no help, and none of about 1,700 acknowledged writes was missing.
The script that first showed it still waits without the word, and passes with it.
