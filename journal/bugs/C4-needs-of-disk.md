# C4: needs of disk were measured before delays and held tokens had grown

## Status

Fixed.

## How it showed

Found by the review of a789985, in its parts on storage, on computation and on flow and memory.

A program with a long delay, a long loop or a long held firing was accepted, filled the disks, and stopped for ever with no fault.
So did a host, when such a guest joined it.

## Cause

Snapshots were sized at frame 16, and input was counted from position zero, where no history lies behind the floor.

## Fix

- `graph/src/backlog.rs` bounds the tokens that each stream keeps at any position. The largest carry and the longest history follow from that.
- `controller/disks.rs` checks those at `submit` and `add`, and for any plan with longer units than the present ones. The planner passes such plans over.
  After the loss of a node, the units of a plan that would not fit are cut to a frame.
  A guest is also refused if it would start within a backlog that leaves no room for its snapshots.
- No input may take the room of snapshots any more (`node/headroom.rs`). The snapshots that a node holds count towards that room.
- When a saver fails, its successor stores the same snapshot. A later one could have been the third on the other saver's disk.
- Input that is kept by `--keep` gives way to the least that the floor needs.

## Tests

`backlog` in `stages` compares the bound with every position of 800 random programs, some with guests. `room` in the simulator runs random programs with long
delays, loops and firings on the smallest disks that are accepted, to the byte. `tests/storage/test_room.py` has the refusals and the advised size.
The eight reproductions there, in `computation/test_delays.py` and in `flow/test_long_memory_programs.py` have lost their marks.

The last two points of the fix were found by reading, and have no test of their own.

## Cost

A backlog has less room where snapshots are large. Where paths that both peek far are joined, the bound can be twice the truth.
On the very least disks, a program without state takes in three frames for each round trip to the controller.

## What was tried and failed

A bound for the steady state, together with a measurement at the start, missed a few tokens where a delay follows a stage that is slow to start.

## Attacks

- A chain of pieces whose spans do not line up did stop for ever: [C39](C39-units-that-do-not-line-up.md).
- The ordinary programs of `room` had been cut from 400 frames to 150, which hid [C36](C36-crawl-on-the-smallest-disks.md). They now run at both lengths.
- The shipped programs were submitted to four or twelve nodes with small disks, to see what they ask for. The README's asks for 31 MB, and the main job for 561 MB of its 4 GB.
  The largest is `bandpass`, with 3.2 GB on four nodes and 1.7 GB on twelve. The scenarios themselves were not run.
- 40 seeds with pages counted for every source refused no source. A first plan's units are no longer than a frame, so it cannot use up their margin.
- Only read: a failed saver's successor, and `--keep`. That keeps less than before only where the least input is over half the room, and a dump that is too late fails and leaves no file.
