# Memory and open files under churn

2027-01-08. In 40 minutes of churn, open files were level and nodes' memory nearly so. etcd's memory was still rising, by about half a MiB a minute.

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

## What still grows

The likely cause has not been tested. etcd keeps about 6,000 commits in memory, and a commit rewrites each changed section whole. The lists of table versions and of amendments grow with each round,
up to their budgets, and so do the commits that carry them. If that is all, memory levels off once those lists are full. A run without guests and updates would show it.
The script cannot run for much over an hour, because a run has room for only about 200 such guests.
