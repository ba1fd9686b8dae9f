# F15: `tables --save` did not name a lost first table that had been given as an array

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
The first contents came by `program.set_table`. Once output had passed them, `--save` succeeded without them, and the replay refused the history.

**Cause.** Contents without a file were said to come from the program, and `--save` leaves those to whoever replays.

**Fix.** Such contents have the origin "an array", so `--save` names them and fails.

**Tests.** `test_a_save_names_a_first_table_that_was_given_as_an_array_and_is_gone` in `tests/tables/test_history.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The case that showed the bug passes, and so does its regression test, twice on busy cores. No further attack was made on tables that are given as arrays.
