# Requests act at most once

4 January 2027. Every request carries its client, its number and the run that it is meant for. The controller commits each
answer together with the effect, in a bounded ledger, and gives the same answer to any later copy. A client that gives up
withdraws the request, and says whether the outcome is unknown.

## The problem

A client sent each request again on every new connection, for ever, and the controller treated each copy as new.

- A `stop` that had raised an error stayed in the client's queue. When the partition healed, it ended the next run.
- A client hangs up on a controller that is silent for 2 s. One `switch` on a slow controller so made six epochs.
- A `submit` that had reported failure could still start.

The simulator saw none of this. Its operator never gave up, and nothing counted how often a request acted.

## Options

These were weighed by reasoning. Only the last was built.

| option | why not |
|---|---|
| Never send a request twice | Every change of leader would fail every request in flight, including those of sources. |
| Make each request idempotent by its own fields | `switch`, `drain` and a source's opening each need their own scheme, and a late copy of a refused request may still act. |
| Deadlines in requests | No two processes compare clocks, and a copy within the deadline still acts twice. |
| Client sessions, as in Raft | Each command would pay a commit to register, and sessions must be evicted all the same. |
| A ledger of answers, with a version below which it has forgotten | Chosen. |

## How it works

**The ledger is part of the view,** so an entry and its effect are one commit. It holds refusals too, and the epoch of a
switch that is under way. Followers are not sent it.

**It is bounded** at 48 KiB, or some 2,000 requests, for each of the rights to control, feed and read. A request carries the
version of the view that its sender had, and its entry can only be newer than that. If no entry that new has been evicted,
a request without an entry is certainly new. Otherwise the answer is "outcome unknown", and nothing is done.

**Frequent requests stay out of it.** Confirmations only rise, and a source's record keeps the
number of its last mark.

**A request is sent only once a leader has spoken on the connection.** So a request made during a partition fails for certain,
and only one that was on the wire has an unknown outcome.

**The run is the one that the client knew of when it was called,** not when the partition healed. A stale view can cause a
needless refusal, which is the safe mistake.

The ledger replaced the nonce in a source's record, and the search for waiting drains when one is undone.

## What counts as unread

Output is computed only when it is asked for, so "finished" needs a definition. For a subscription with no consumer it is all
that the stored input yields. For one with a consumer it is what has been delivered. Counting stored input there too would
demand the flag to stop a stage that hangs, although that run has no output to lose.
That alone let `feed --close; stop` cut off a reader that was keeping up, six times in six. So on a stream that has ended,
`stop` also refuses while output flows, and waits three seconds to see whether it does.

Our first check missed input that had only just been acknowledged, because sources report with their next beat, and Python's
`feed` had gone by then. Now `stop` waits for one more report from each client, and a `with` block ends with a mark.

## The simulator

Three in ten requests arrive again up to 20 s later, and each `stop` has an abandoned twin. The observer demands one answer
for each request, and that no run ends or begins unasked. Two planted bugs show that each check can fail.
