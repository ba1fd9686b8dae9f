# A9: a deposed leader answered from its old view

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the control plane, and through the outside check. [An earlier check](../promise-check.md#after-guests-were-added) had seen one case.
A leader that was paused or cut off from etcd went on answering for up to 5 s. New clients were told that no program was
running or that a guest had no such output, `status` said `idle`, and `tables --save` took a committed version out of a saved history.

**Cause.** Views and answers to queries needed no commit, and nothing else showed that the controller still led.

**Fix.** `controller/confirmation.rs`. Every reply, and a client's first view, waits for a commit that began after it was asked for. A query is
answered when that commit is done, from what is known then. Meanwhile a client's beats get `NoViewYet`, so that a slow store does not make it hang up.
`Client::status` is always confirmed, and is what code acts on. `Client::latest_status` is for people: once a commit has hung for 1.5 s it gets an
answer with `confirmed = false`, tries the other controllers, and returns that answer only if none does better.
A gateway's `Probe` is exempt, as it is advice and must work while the store hangs.

**Tests.** The simulator checks every reply and first view against the newest version that had been shown when it was asked for, and no longer
excuses a client that a deposed leader misled. `a_deposed_leader_gives_new_clients_no_view_and_no_answer` stages the case with a new fault,
`StrandLeader`. On real processes: `tests/control/test_deposed_leader.py` and `outside/test_former_leader.py`.

**Cost.** Each query and each new client takes a small commit, also on an idle cluster. Callers share them: after a burst of 40 there are at most 40 a second.
While the store hangs, no new client can start, not even `dump`, and `why` has no answer. That also holds for an embedded store, which has no rival.
Protocol: `NoViewYet`, `Request::LatestStatus` and `Status::confirmed`.

**What was tried and failed.** Nothing. A lease on the leader's clock would save the commits, but a paused machine's clock may stand still.

**Attacks.** Twelve clients asked `why` without a pause for 25 s on etcd. They got 340 answers a second, etcd's database stayed at 86 kB, and orders took under 10 ms.
Not staged: a gateway that hears a deposed leader's probe while its partner has moved to the new one. It then sees that partner as cut off, for up to 5 s.
