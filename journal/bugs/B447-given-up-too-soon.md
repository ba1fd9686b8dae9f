# B447: `--give-up-after` gave up intact input after a pause of 3 s

## Who found it

Three independent tests at 572a65b0: of the input path, of the operator's commands, and of the promises under load.

## How it showed

After a power cut that one machine did not survive, all input had two copies again. Half a minute later two nodes were paused. Their input was given up 3 s later, although the run was to wait 25 s.

## The cause

The time counted from when a node was first quiet or in doubt. Beside a dead node, doubts last until the floor has passed them, so the time was up long before.

## The fix

[The census](../census.md) gives each missing thing its own time, from the survey that first missed it. Only a survey that finds it clears that.

## Tests

`a_pause_gets_its_full_time_although_its_nodes_have_long_been_in_doubt` in [lost.rs](../../crates/sim/tests/main/lost.rs), and the first test of [test_giving_up.py](../../tests/storage/test_giving_up.py).

## Cost

Input is given up about 3 s later than before, since the time begins when its nodes are marked down.
