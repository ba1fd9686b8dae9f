# C78: A drain with too little room stops the stream, whether or not it returns

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### A drain that returns can stop the stream for good

- **Kind.** Hang. P7, P77, P169, P58.
- **It takes** plain use.
- **What happens.** A program with a long delay is accepted on six nodes. The drain of four returns. The other two cannot hold the input that the program needs at once, so input and output stop.
  `status` shows "held 0 B", and says only that the sources have had nothing acknowledged.
- **Repeats.** 4 of 4.
- **Cause.** `next_drain_step` checks only that two nodes are left. Nothing calls `check_disks` for them.
- **Fix.** Run `check_disks` on the nodes that would be left, and refuse with its advice. A node that restarts with less `--disk` has no such check either; `status` could name the size.
- **Test.** `test_operating_drain.py::test_a_drain_that_returns_leaves_disks_that_can_carry_the_program`

### A drain for which there is no room never returns, and stops input

- **Kind.** Hang. P57, P48, P169.
- **It takes** plain use, with one subscription away.
- **What happens.** Three equal racks hold a backlog, the store is under 90% full, and a source goes on. `drain --host h0` is neither done nor refused after 40 s. Its copies fill the other disks,
  so nothing is acknowledged from about 2 s on, and the live reader gets nothing. A gateway would lose samples. The nodes stay `draining` after the command is killed, and `status` does not name the disks.
- **Repeats.** 4 of 4.
- **Cause.** `next_drain_step` begins without a look at the room, and `DrainStep::Wait` has no end.
- **Fix.** Refuse a drain if the held input does not fit twice on the nodes that are left. Undo one whose copies are refused for long.
- **Test.** `test_operating_drain.py::test_a_drain_for_which_there_is_no_room_is_refused`

## Tests

- [test_a_drain_for_which_there_is_no_room_is_refused](../../checks/finds/operating/test_operating_drain.py)
- [test_a_drain_that_returns_leaves_disks_that_can_carry_the_program](../../checks/finds/operating/test_operating_drain.py)
