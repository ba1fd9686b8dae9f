# The control store

**The problem.** Only one controller may commit, however the others are paused or cut off, and losing a
controller or an etcd member should cost a few seconds at most.

## No leases

The usual election holds a key under a lease. But freezing etcd 3.4's leader was seen to cost a third of healthy
clients their leases, and a lease fences nothing unless every write checks it as well.

Instead one key, the head, names the leader, and every write replaces it by compare-and-swap on its revision.
The leader writes it four times a second even when idle. A rival that has seen it stand still for 2 s takes it by
the same swap. So election, fencing and the store's version are one mechanism, and no clock bears on safety.

- Each write puts a fresh random number in the head. After a time-out the same transaction is sent again; if that
  fails, the head says whether the first try landed. So an uncertain commit does not cost the leader its office.
- A rival counts only time during which it could read, so an outage of etcd alone does not change the leader.
- A controller that finds its own name in the head takes over at once, which makes a restart quick.
- The leader compacts etcd's history every 5 s. This affects every key, so give retune an etcd of its own.

Measured by `cargo test -p retune-controller -- --nocapture`, with three members on one busy machine:

| fault | until 20 more commits were done |
|---|---|
| first version: a member frozen | 1.1, 3.2, 5.2 s |
| first version: a member killed | 6.6 s |
| now: a member frozen (15 times) | 0.02 to 3.2 s |
| now: a member killed (5 times) | 0.08 to 2.2 s |

A rival took over 2.2 s after the leader fell silent, in each of six runs.

The first version doubled its 1 s time limit as soon as every member had failed once. That always happens while
etcd elects a leader, so the longer limit was then spent on the frozen member. Now it grows only after four
rounds. etcd also ran without `--pre-vote`, which lets a thawed member force an election. Both were changed at
once, so I cannot say which mattered more.

## No generated client

`etcd-client` runs `protoc` in its build script. A vendored `protoc` does not help, because one crate cannot
set the environment of another's build script. We make three calls, so their few fields are declared by hand for
prost, and tonic does the rest. The tests run them against Debian's etcd.
