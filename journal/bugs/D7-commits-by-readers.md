# D7: `read` could make etcd grow by 33 MB a second

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the control plane.
Threads that subscribed again and again took a member of etcd to 1.3 GB of memory in 40 s.

**Cause.** Each request had a commit of its own, which rewrote all subscriptions and the ledger: about 100 kB. `feed` could do the same with the sources.

**Fix.** `controller/throttle.rs`. Each of the two rights has a token bucket of 500 kB a second, charged with the size of the sections that it can change. Beyond that
its requests wait for the next tick, and share that tick's commit. With full sections that makes about 2.5 MB a second for `read`.
`retune up` and `retune etcd` start every member with `--snapshot-count 1000`, so it keeps about 6,000 commits in memory at most.

**Tests.** `a_flood_of_requests_is_answered_in_full_and_writes_little`: 5,000 requests in five seconds committed 206 MB before, and now less than 12 MB.
`a_member_keeps_a_short_log_unless_its_own_flags_say_otherwise` checks the flag.

**Cost.** Under a flood, or when hundreds of clients open at once, a request waits up to 50 ms longer. A member that falls 5,000 commits behind is sent a snapshot.

**What was tried and failed.** Nothing else.

**Attacks.** `retune etcd` left the count at etcd's 100,000, unless its flags had one. That is mended. Three threads with only `read` then subscribed again and again for
eight minutes, beside 127 subscriptions with long names, on one real member with a count of 1,000. They got 65 answers a second. Its anonymous memory peaked at 226 MB and
settled at about 130 MB, and its folder at 255 MB. The tests of members with old disks in `crates/cli` also pass with a count of 20.
