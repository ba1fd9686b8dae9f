# C131: One silent name server of two stopped the cluster

## Who found it

An independent test of name servers, containers and Slurm at c374c22e.

## How it showed, and its cause

With the first name server silent, each look-up succeeds after 5 s. Every dial began a new one, and was given up after 1 to 4 s. A controller that had to dial etcd again had not led 50 s later, `status` found no controller, and a new `feed` had nothing acknowledged in 40 s.

## Fix

A look-up runs on a thread of its own and outlives the dial, and each process keeps the last answer for each name. Every dial still asks again, so a name that moves is followed at once. It uses the old answer if the new one takes over 250 ms, or is an error.
So running processes also go on with no name server at all. The handshake shows who has an old address now.

Longer limits for a dial were not chosen, since those decide how soon a dead leader is passed over. A resolver of our own, such as `hickory`, would bypass `nsswitch.conf`, on which sites rely.

## Tests

[test_host_names.py](../../tests/operating/test_host_names.py)

## Cost

A new process still waits 5 s for the first look-up of each name. With the server lost, the test's `status`, `feed` and `read` took under 32 s together.
