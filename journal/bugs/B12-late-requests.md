# B12: a `stop` or `submit` that was given up acted much later

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the control plane, and through the outside check.
A request was held up on its way until its caller had given up, and `status` showed that it had not acted. Then it arrived.
A `submit` started, even after a whole other run, and a `stop --discard-unread` discarded input that was fed after the error.

**Cause.** A request had no end: not on its way, not while it waited at the leader, and not once it had begun a switch.

**Fix.** `controller/leases.rs`. A client's beats echo the leader's clock from the last update. Its requests may act until 10 s after that time,
by the leader's clock, and a client gives up only after 15 s of silence. Later than that, the leader hangs up on it, which drops what waits, and
drops a switch or guest that it had asked for and that is still being prepared. A client that is alive sends its request again.
A client that withdraws a request hangs up. A confirmed status is made after a later commit (A9), so it shows a request that acted just in time.

**Tests.** `a_request_that_was_held_up_until_its_client_gave_up_does_not_act` (unit), `a_switch_is_not_made_while_whoever_asked_for_it_may_have_given_up`
(simulator), `tests/control/test_late_requests.py`, and the last of `control/test_own_run.py`.

**Cost.** A round trip to the leader must take under about 5 s for a request to act. A switch whose command was interrupted is dropped if the nodes need
over 10 s to prepare. Protocol: `Watch` has `heard`. It relies on the leader's monotonic clock running at no less than two thirds of the client's rate.
A command that is killed cannot wait for its lease, so its request may still act in the next 10 s.

**What was tried and failed.** Nothing.

**Attacks.** One broke it. Two requests of one client were held up together. The leader hung up at the first, which made it forget the lease. The second was in the
same batch of messages, had no lease, and acted: a `stop --discard-unread` ended the run. The leader now ignores what still comes from a link that it has hung up on
(`test_nor_does_a_stop_that_was_held_up_behind_another_request`, and the unit test). The end of a census also carried waiting requests on without looking at their leases,
and now does; that was found by reading. A switch and a drain that waited 18 s for paused nodes did not lapse.
The simulator's late copies of requests come on no connection, and so have no lease. One of them kept a switch alive in the test of a lapse, which now runs without them.
No real copy can do that: a client makes no such request before it has been sent a view on that connection, which begins the lease. Nodes already ignore a link that they have hung up on.
