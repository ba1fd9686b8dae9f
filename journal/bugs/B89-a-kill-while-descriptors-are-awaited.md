# B89: A lone gateway that is killed while it waits for descriptors loses up to 2.5 s

## Status

Fixed. [The layout is now stated](../stated-layout.md), and nothing waits. Samples go into the stream at once, or else into the salvage file.

## Who found it

An independent test of the fix of [A110](A110-two-senders-of-one-antenna.md), 696944a4. It is not at d8f0b98b.

## How it showed, and its cause

The senders' descriptors came from another socket of their host, and the only gateway was killed 2 s after their first samples.
All that it had heard became flagged zeros, and none was in salvage, in 3 of 3 runs. Before that fix, or with the senders' own descriptors, 98% were real. That breaks P79.

A gateway closes no frame while it waits for a new sender's own descriptors, so up to 2.5 s of its slice are only in its memory. None of that is acknowledged.
The fix of [A95](A95-unheard-descriptors.md) brought that wait for senders without descriptors, and that of A110 extended it to those that borrow them.

## What was tried

Builds without that wait were run: 69461e10 and d8f0b98b pass the marked test, and both fail `test_the_descriptors_of_another_socket_do_not_end_the_wait_for_its_own`, with 4,096 wrong positions flagged as real.
A110's fix was kept, because the old bug was worse. Nothing tells a reader of those wrong samples, whereas these are flagged as missing, like all that is sent while a lone gateway is down.

No shorter wait mends both. A socket that only describes sends the same packets as a neighbour that has yet to start, even if it repeats them. So until a sender's own descriptors come, the gateway cannot tell the two cases apart.
To salvage the held samples at once would not be enough either: their layout is in doubt, so `dump --salvage` would leave them out.

3042e733 logged the held samples beside the salvage file. A successor with that folder stored them once it had heard their senders and waited for descriptors afresh. It made 99% of the samples real in the case above.
Two drafts, and then that commit too, flagged wrong samples as real if a sender's layout was mended during the outage. An independent test of the commit found this, each in 3 of 3 runs, and it was undone:

- A sender had a wrong layout, was mended after the kill, sent samples and sound descriptors from the same port, and paused for 1 s. About 60,000 wrong positions were flagged as real, and none without the log.
- On a small disk the log crowded out the salvage file, so packets went unsaved.
- A standby that shared the folder and could not hear one antenna took over after 2.8 s, and not 0.7 s.

The first is the flaw of the design: nothing that a successor hears proves what a sender's layout was before the kill.

## Tests

`test_a_kill_loses_only_the_last_moments_of_senders_that_another_socket_describes`, with and without `--layout`, in [test_new_senders.py](../../tests/gateway/test_new_senders.py)
