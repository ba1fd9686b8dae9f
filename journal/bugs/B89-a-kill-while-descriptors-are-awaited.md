# B89: A lone gateway that is killed while it waits for descriptors loses up to 2.5 s

## Status

It is fixed for a successor that starts within 10 s with the same `--salvage` folder, and hears the same senders.
It is open for any other, and for senders whose own first descriptors come only after the kill.

## Who found it

An independent test of the fix of [A110](A110-two-senders-of-one-antenna.md), 696944a4. It is not at d8f0b98b.

## How it showed, and its cause

The senders' descriptors came from another socket of their host, and the only gateway was killed 2 s after their first samples.
All that it had heard became flagged zeros, and none was in salvage, in 3 of 3 runs. Before that fix, or with the senders' own descriptors, 98% were real. That breaks P79.

A gateway closes no frame while it waits for a new sender's own descriptors, so up to 2.5 s of its slice are only in its memory. None of that is acknowledged.
The fix of [A95](A95-unheard-descriptors.md) brought that wait for senders without descriptors, and that of A110 extended it to those that borrow them.

## Fix

While it waits, the active gateway logs what it holds in the file `held-INPUT-*` beside its salvage file, with each antenna's senders, and with what it takes back. The file goes once the cluster has those samples.
A successor keeps them out of its frames, and closes none, until it has heard their senders itself and has waited for their descriptors afresh: [held.rs](../../crates/gateway/src/held.rs).
It salvages them as doubted in these cases:

- The sender is refused, or is not heard within 2.5 s.
- The log is over 10 s old. The first version had no such bound, and flagged wrong samples as real if their sender was mended during the outage.
- The sender had not described itself, and now does so soundly. The second version believed that, and flagged wrong samples as real if the sender was mended within the 10 s.

One doubt remains, as a case of [A95](A95-unheard-descriptors.md). A sender may describe a wrong layout only during the outage, and then go on within 10 s from the same port without descriptors. Its held samples are then believed like its later ones.

## What else was tried

Builds without that wait were run: 69461e10 and d8f0b98b lose nothing, and both fail `test_the_descriptors_of_another_socket_do_not_end_the_wait_for_its_own`, with 4,096 wrong positions flagged as real.

No shorter wait mends both. A socket that only describes sends the same packets as a neighbour that has yet to start, even if it repeats them. So until a sender's own descriptors come, the gateway cannot tell the two cases apart.
To salvage the held samples at once would not be enough either: their layout is in doubt, so `dump --salvage` would leave them out.
For a successor with another folder, the log would have to be kept in the cluster. That was not tried.

## Tests

[test_new_senders.py](../../tests/gateway/test_new_senders.py) has `test_a_kill_during_the_wait_loses_only_the_last_moments`, whose case of another folder is marked, and two tests of what a successor must not believe.
In the case that first showed the bug, 99% of what was sent before the kill is now real.

## Cost

Each wait writes up to a quarter of `--buffer` to the salvage disk, unsynced, and outside `--salvage-limit`. A successor has the log in memory besides its buffer, and waits up to 2.5 s for a sender that has gone. Speed was not measured.
