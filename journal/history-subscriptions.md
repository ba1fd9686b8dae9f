# The history of the tables is a subscription

## The problem

`tables --save --follow` promises a history that replays. The nodes' room is finite, so that cannot be had together with updates that are never refused and a
follower that may pause for ever. The first fix of [B30](bugs/B30-follower-lost-versions.md) gave up the history: after 60 s, or after 5 s if somebody waited.
Its waits then made updates too late, so `earliest_update` had to allow for them, and then had to be kept from falling back ([F17](bugs/F17-followers-got-updates-refused.md)).

## The choice

Outputs face the same three wishes, and give up the second: when the disks are full, input is refused. The history now does likewise. That makes it more than watching,
so it needs the right to read. The 60 s, the wait of updates, its allowance in `earliest_update`, the count of unknown followers and the follower's signal handling are all gone.

One duration stays. A plain `stop` waits up to 5 s before it refuses, because a healthy follower looks twice a second, and scripts stop a run right after its last output.
It decides only when a refusal comes, and never whether a version is lost. The design had no such wait.

## What the control store records

| Option | Verdict |
|---|---|
| The version of the view that each subscription has saved | It needs the version in which each table got its position. `TableEntry` is a stored format and lacks that. Kept only in the leader's memory, it would let a dead follower that has everything block a `stop` after a change of leader. |
| A cursor in the list of versions | Versions are replaced and forgotten in the middle of that list. |
| A list of saved versions for each subscription | 16 lists of 1,200 take 190 kB, and a commit had 12 KiB to spare. |
| For each kept version, one bit for each subscription | Chosen. It takes 13 bytes at most, and a version's budget had 14 to spare. |

Recording what is saved, and not what is owed, needs no hook where versions are made: by `submit`, `set` or `add`.

Having every version is not enough. A replay refuses input beyond the horizon in the folder, so a subscription confirms that too, and `stop` checks it.

## Names

Followers had no names, and any number could run. One default name would let a follower confirm for another, which loses versions without a word. A name made from
the host and the path would change when a container restarts, and leave the old subscription to fill the nodes. So the folder holds a random name.

The old section `following` is no longer read. It listed running processes for a minute, and none of those outlives an upgrade.
