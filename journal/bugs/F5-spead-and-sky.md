# F5: not every output could be sent as SPEAD, and `Sky.samples` ignored Ctrl-C

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
A program with no `sample_rate` and `frequency` was refused. A large sky took seconds to notice Ctrl-C.

**Cause.** Every heap had a time. The sky was made in one call.

**Fix.** Such heaps have no `utc` and no `frequency`, and `read` says so. The sky is made in pieces of 1 MiB on another thread.

**Tests.** `test_any_output_can_be_sent_as_spead` in `tests/formats/test_labels.py`, and
`test_making_a_sky_obeys_ctrl_c` in `test_python_edges.py`.

**Cost.** Each call of `Sky.samples` starts a thread.

**What was tried and failed.** Nothing.

**Attacks.** A sky of several pieces, with an odd length, has the same bytes as that of a789985. One of no samples is empty, and one of no antennas is refused.
