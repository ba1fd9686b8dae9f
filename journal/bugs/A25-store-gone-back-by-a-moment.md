# A25: restarted nodes followed a control store that had gone back by up to 5 s

**Status.** Fixed.

**How it showed.** Found by an independent tester of operations.
The controller's folder was copied, a table was set, and input was acknowledged. All processes were killed, and the copy was put back.
The nodes joined without a word, and output was made with the old table.

**Cause.** Within one term, a node saved its memo at most every 5 s, whatever had changed.

**Fix.** A node saves it at once when the run, its sources, tables, amendments, plans, placements or roster change (`node/memo.rs`).
It does so too when input reaches the saved horizon and there is a newer one, since a horizon that went back would let `set` change delivered output.
The memo goes to the disk ahead of any later block. Other marks are still saved every 5 s.

A node does not wait for the memo before it computes. So it can still forget a view that it got within one sync of a power cut, if it has acknowledged nothing since, or if its disk refuses the memo.

**Tests.** `tests/storage/test_rolled_back.py`, and the one in `node/memo.rs`.

**Cost.** Two more syncs on each node for each such change, which the next block waits for. With live tables there are two more for each lead's worth of input, and at most two for each commit.
With a live table, a lead of 0.1 s and syncs of 30 ms, the median acknowledgement went from about 115 to 165 ms, in two runs each. With instant syncs it took no longer.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The case that first showed the bug passes. With the controller's folder put back by 0.15 to 2 s under a live stream, nodes refused it in five of five runs, though in one only two of the four did; at 0.05 s they followed it, and a later `set` still landed beyond all delivered output.
With a live table and a lead of 0.1 s, a node saved its memo about five times a second. That cost nothing measurable with instant syncs, and with syncs of 30 ms it raised the median time to an acknowledgement from about 115 to 165 ms.
