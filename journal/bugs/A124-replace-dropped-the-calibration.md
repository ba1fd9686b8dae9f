# A124: `replace` dropped the tables that had been set live

## Who found it

A trial of c374c22e that followed the manual as a user would.

## How it showed, and its cause

A run was calibrated, and then replaced by the same program file. The gains went back to ones, the beam kept about a tenth of its power, and nothing said so.

A replacement is a guest, and a guest has tables of its own. A mend and a handover by `add` and `remove` lost them in the same way.

## Fix

The leader copies the old table's versions to the new one in the commit that adds the guest, and stores a link between the two. Each later `set` follows the links in its own commit.
If a mend or another guest takes over before a queued scan, that scan's links move to it.
So a `set` that races with a `replace` is carried over or refused, whichever comes first and whoever leads. Nodes keep contents by their hash, so nothing is uploaded again. See [inheriting.rs](../../crates/protocol/src/controller/progress/inheriting.rs).

| option | why not |
|---|---|
| The client fetches the table and uploads it as the new program's. | A `set` between the fetch and the start of the scan would be lost, and a scan can be queued for hours. |
| The two programs share one table. | Histories, replays and forgetting all take a table to belong to one program. |
| Copy the version to the new program's start, and keep its own first version before that. | The unused version would take room for a third copy of the weights. And a later `set` for the new table, at an earlier position, would be overridden by the copy. |
| A table counts as set live if it has a version beyond position 0. | A `set` before the first sample replaces the first version. So the view now records what a table came with, which also outlasts the oldest records of a long history. |
| Carry over at `remove`. | By then the guest may have computed with its own table, and the horizon is usually beyond the handover. So `remove` refuses, and only links tables that have not been set yet. |

To repeat `-D gains=first.npy` from the `submit` is the twin of asking to go back to those gains, so that is refused.

## Tests

[test_carried_tables.py](../../tests/guests/test_carried_tables.py). Its race found that a `set` during a `replace` could have the switch dropped, since it made the nodes' reports of the guest's tables look stale. They now only have to be as new as the proposal.
The simulator's operator drops every table, so no seed covers this.

## Cost

A `set` at position 0 that an earlier release took looks like the program's own contents, and carries over only with `--carry`.
A `set` needs room for a copy in each queued scan that inherits it.
