# C20: a new `Cluster` hung in a forked Python child

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
The child waited for ever, and ignored Ctrl-C.

**Cause.** It inherited the client's runtime without its threads.

**Fix.** Every wait checks that it is in the process that first used the runtime, and otherwise raises a `ClusterError` that says
to use `spawn`. A new runtime would not be enough: the child may inherit locks that are held, and a random generator that repeats
its parent's.

**Tests.** `test_a_new_connection_in_a_forked_child_works_or_raises` in `tests/clients/test_python_edges.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

**Attacks.** A child was forked with a connection, a source and a consumer open. Seven calls on them and on a new `Cluster` raised `ClusterError` at
once, `Program.run` and `Sky.samples` worked, and the child ended cleanly. The parent's stream went on, and was exact.
