# D7: `read` could make etcd grow by 33 MB a second

**Status.** Fixed as to the rate. etcd's log is still bounded only by its `--snapshot-count`, which `retune up` and the unit in `deploy/` set to 10,000.

**How it showed.** Threads that subscribed again and again took a member of etcd to 1.3 GB of memory in 40 s.

**Cause.** Each request had a commit of its own, which rewrote all subscriptions and the ledger: about 100 kB. `feed` could do the same with the sources.

**Fix.** `controller/throttle.rs`. Each of the two rights has a token bucket of 500 kB a second, charged with the size of the sections that it can change. Beyond that
its requests wait for the next tick, and share that tick's commit. With full sections that makes about 2.5 MB a second for `read`.

**Tests.** `a_flood_of_requests_is_answered_in_full_and_writes_little`: 5,000 requests in five seconds committed 206 MB before, and now less than 12 MB.
It was not measured again on a real etcd.

**Cost.** Under a flood, or when hundreds of clients open at once, a request waits up to 50 ms longer.

**What was tried and failed.** Nothing else.
