# Watching, and who may

## The web server is a client

**The problem.** The leader's loop is one thread that also judges heartbeats. A dashboard on twenty screens, three
scrapers or a flood must not make it late, and the page must not move when the leader does.

Answering HTTP from the state machine would be the shortest path, but only the leader could serve, and every request
would cost it a status of all nodes. So the server is an ordinary client on two threads of its own, in each controller.
Callers share one status request, made after the last of them arrived and at most five times a second. It needs no
message that the command line lacks, and cannot break a promise that a client could not.

Each order gets a client of its own, which learns from the leader which run there is now. [Requests](requests.md) says how
an order is kept from acting late or twice.

## The waterfall has no subscription

A subscription would let a closed laptop fill the disks, and would need more than the right to watch. A *viewer* asks for
names as a consumer does, tells the controller nothing, and skips ahead when the floor passes it. It starts beside a real
consumer, so that both are served from one task.

Six one-core nodes with TLS, 100 MB/s of 64 antennas, 10 s a row, on a 32-core machine that was doing other work. Each cell
is the standard chain, then the search chain. Threads are in percent of a core.

| load | work done for each position | leader's thread | web threads | worst delay seen, s |
|---|---|---|---|---|
| none | 1.00, 1.01 | 3.0, 3.8 | 0.5, 0.5 | 0.00, 0.04 |
| 1 waterfall | 1.00, 0.99 | 3.4, 3.7 | 3.5, 3.6 | 0.02, 0.05 |
| 8 waterfalls | 1.00, 1.01 | 3.5, 4.4 | 11, 12 | 0.04, 0.02 |
| 3,300 requests a second | 0.99, 0.99 | 3.0, 3.8 | 28, 30 | 0.00, 0.05 |

An earlier run of the search chain, at a load average of 250 and with no priority, was 4 to 19 s late with and without the
flood. Nothing was measured at more than 12 nodes.

## Rights

They were nested at first: watch, feed, control. That let an operator's laptop put in samples, and a digitiser out in
the field confirm, and so discard, output. Now feeding, reading and controlling exclude each other. Watching is part of
each, since no client can work without the view. The simulator holds its clients to the same table.

For HTTP, client certificates would have matched the other links, but are a trial to install in a browser. A login page
would be something served without credentials. Basic authentication has neither fault, but a browser sends it on behalf
of any page, hence the check of `Origin`. Tokens are digests of the member's key, so controllers keep no further secret.

## What the first versions got wrong

- With etcd frozen, status blamed the consumer: it was indeed asking for nothing, as its view had stopped. Status now
  compares the draft with what is committed.
- The dashboard gave a delay of "0 ms", which is below what reports can resolve, and would have said that all had two
  copies while a node's loss was still being looked into. It says "< 0.1 s" and "in doubt".
- A retired node stayed down in the status, and so would have raised its alert for ever. `forget` now drops it.
- The waterfall took its scale from the present rate, so the burst after a stall wiped the very picture that one wanted.

## Slurm

The script was tried on Debian's `slurm-wlm` 22.05, with two `slurmd` on one machine and four tasks. 64 MB went through
while a node was killed, and the output equalled the reference. The node came back, and `scancel` left nothing behind.
The systemd units pass `systemd-analyze verify`, and have not been run under systemd.
