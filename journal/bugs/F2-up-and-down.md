# F2: `down` killed an unrelated program, and `up` joined its nodes to another cluster

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
Any program with `--dir X/node0` on its command line was killed. `up` in a folder with another cluster's
`cluster.toml` added nodes to that cluster.

**Cause.** Processes were known by their folder alone, and a `cluster.toml` that was there was kept unread.

**Fix.** A process must also name its own address. `up` refuses a `cluster.toml` with controllers that are not its own, before it
writes anything.

**Tests.** `tests/operating/test_up_and_down.py`.

**Cost.** `down` no longer ends a node that somebody started by hand in one of its folders, at another address.

**What was tried and failed.** Nothing.

**Attacks.** `down` might now miss its own processes. With `--etcd` it ended all eight, also those that a789985 had started, and a second `up` started none.
