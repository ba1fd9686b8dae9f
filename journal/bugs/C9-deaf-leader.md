# C9: a leader that nobody could reach kept its office for ever

**Status.** Fixed. Left: a leader that hears at least two nodes and a quarter of them still keeps its office. Clients that cannot reach it take [a detour](../detours.md).

**How it showed.** Found by the review of a789985, in its part on the control plane.
A controller that was cut off from the nodes but not from etcd stood aside once, and stayed when it was elected again. It never stood
aside if one node still reached it. Output stopped at the horizon, with a healthy controller standing by.

**Cause.** It stood aside only once until it had heard a node, and only if every node was lost.

**Fix.** It is cut off if it hears fewer than two of the live nodes, or under a quarter. It then stands aside in every term, after a delay that doubles
from 2 s (`controller/src/handover.rs`).

**Tests.** Unit tests of the detector and of `Handover`, and `tests/control/test_deaf_leader.py`.

**Cost.** If that many nodes really die, the office goes round a few times before they are marked down. If only one node is left, it goes on doing so, ever more slowly.
Each change leaves the cluster without a leader for 2 to 3 s.

**What was tried and failed.** Nothing.

**Attacks.** One of two nodes was killed. The last two are never marked down, so the leader stayed cut off, and the office changed six times in 50 s. Each leader answered.
