# A17: a dump to the newest sample lacked acknowledged samples, and reported success

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its parts on the clients and on the test suite.
`retune dump --from 0` just after an acknowledgement was short by all that had come since the controller's last commit. `--from -2.5s` counted
back from the same stale point.

**Cause.** The newest sample was taken from `marks.ingested` in the view, which trails the sources' reports, and knows nothing of a source that has stopped reporting.

**Fix.** `dump` asks the leader (`Request::Stored`), which has the nodes say what they hold in a census that begins after the request. The answer is the stretch
without a gap, for the sources of the slice that is dumped. If too few nodes answer for 10 s, the dump is refused. One that names both its ends asks nothing.

**Tests.** `tests/clients/test_newest_sample.py` and `suite/test_short_dump.py`.

**Cost.** Such a dump begins about 0.1 s later, and needs all nodes but one. It may reach a block that is stored but not yet acknowledged; if its only holder
and its source both die just then, the dump waits for those samples. With several inputs, "newest" is now that of the input that is dumped, not of the slowest.
Protocol: one more query.

**What was tried and failed.** Going on to what the sources had marked in the view cured a dump after `feed`, but not one of a live stream.

**Attacks.** Six dumps right after an acknowledgement, each with another of four nodes paused just then, all had every sample.
