# C59: of five members of etcd, one that restarts while another is dead stays out

**Status.** Fixed. It is what [C53](C53-replacing-a-member-of-etcd.md) left. Nothing is lost, and no answer is wrong.

**How it showed.** Found by the developer who fixed C53.
One of five members is dead, and another restarts. It does not vote again until the dead one returns, or is dropped with `etcdctl member remove`.
The other three carry on, and `status` names both. If one of those three fails or restarts too, there is no majority. With three members the case does not arise, since the one that is left has no majority.

**Cause.** `retune etcd` trusts no disk, so a member that restarts is removed, and added again as a learner. etcd allows the removal, but adds nobody while a voter is out of reach.

**Fix.** `retune etcd` runs etcd with `--strict-reconfig-check=false`. It removes a member only if that does not answer and most other voters do ([C99](C99-a-running-member-is-removed.md)).

**Tests.** `test_one_of_five_members_that_restarts_while_another_is_dead_votes_again` in `tests/control/test_etcd_members.py`.

**Cost.** etcd no longer refuses an `etcdctl member remove` or `member add` that leaves no majority.

**What was tried and failed.** Two other fixes were weighed.

- To start on the member's own disk would let an old copy vote.
- To drop the dead member unasked would keep it out when it returns, and shrink the cluster after any long pause.
