# Memory and open files under churn

2027-01-08. Under churn, open files are level. etcd's memory rose by half a MiB a minute, because commits rewrote long logs whole. With patches, two members rose by 1 to 2 MiB
in the last 40 minutes of an hour, and the third by 4. Controllers' memory still rose in that run.

## Method

`bench/churn.py 40`, with a release build of 3bde4049 on three cores of a busy machine. Six nodes, three controllers and three members of etcd ran the small search chain at 1 MB/s.
Each round of 20 s added and removed a guest with state, set a table twice and asked for two switches. Every other round killed a node, or every tenth the leader.
That made 120 guests, 240 updates, 60 kills and 569 epochs. It is one run. Two runs that were to last an hour ended early: the script gave up on a refused `add`, and other work used up the machine's memory.

| the highest figure in the 400 s up to | 400 | 800 | 1,200 | 1,600 | 2,000 | 2,400 |
|---|---|---|---|---|---|---|
| a node's open files | 29 | 28 | 28 | 30 | 29 | 29 |
| a node's resident MiB | 32 | 32 | 34 | 34 | 35 | 35 |
| a controller's open files | 49 | 49 | 49 | 49 | 49 | 49 |
| a controller's resident MiB | 29 | 32 | 32 | 38 | 37 | 39 |
| an etcd member's open files | 32 | 34 | 34 | 34 | 34 | 34 |
| an etcd member's resident MiB | 60 | 65 | 70 | 73 | 76 | 80 |

## The cause

etcd keeps its last 5,000 to 6,000 commits in memory, and version 3.4 has no setting for the 5,000. That is about 15 rounds. Its database stayed under 0.4 MiB, so compaction was not the cause.
Its keys, read during a run of 18 minutes, showed three sections that grow:

| section | growth in a round | writes in a round | its budget |
|---|---|---|---|
| the log of operators' requests | 150 B | 15 | 48 KiB |
| table versions | 200 B | 7 | 128 KiB |
| amendments | 270 B | 5 | 84 KiB |

After 120 rounds that is 9 MB in 15 rounds. Go lets its heap grow to twice what is live, which accounts for the 20 MiB.

## Patches

A record of 1 KiB or more is now written as a Zstandard patch to its last whole value, until the patches add up to its size ([etcd_patches.rs](../crates/controller/src/store/etcd_patches.rs)).
After 16 minutes the three sections had 7 to 13 kB, and their patches 88 to 261 bytes. The embedded store keeps no log in memory, and is unchanged.

Two options were not built. A lower `GOGC` shrinks the slope by less than half. Pages of fixed size do not help a log that drops its oldest entry, since that shifts every page.

`bench/churn.py 60`, once, with a debug build on four cores of a very busy machine: 180 guests and 831 epochs.

| the highest figure in the 600 s up to | 600 | 1,200 | 1,800 | 2,400 | 3,000 | 3,600 |
|---|---|---|---|---|---|---|
| first member of etcd, resident MiB | 60 | 62 | 63 | 64 | 65 | 66 |
| second member | 58 | 59 | 60 | 60 | 61 | 61 |
| third member | 58 | 59 | 59 | 60 | 60 | 60 |
| a member's open files | 33 | 33 | 33 | 35 | 36 | 35 |
| a node's open files | 28 | 28 | 28 | 28 | 28 | 28 |
| a node's resident MiB | 34 | 35 | 36 | 36 | 38 | 38 |
| a controller's open files | 52 | 49 | 49 | 49 | 49 | 49 |
| a controller's resident MiB | 33 | 36 | 39 | 48 | 51 | 49 |

Without patches, on the same machine, the members had reached 64 to 68 MiB after 1,080 s.

## What still grows

The mean patch grows with the square root of its section, until that reaches its budget. That may be what is left in etcd.
This build still kept every guest that the run had had, which is the likely cause in controllers and nodes. Ended guests are now forgotten.
In one later run of 36 minutes, with a debug build, 108 guests and 506 epochs, the highest figure for a controller in each sixth was 40, 42, 40, 40, 43 and 43 MiB. That for a node rose from 39 to 41. A whole hour has not been run again.
