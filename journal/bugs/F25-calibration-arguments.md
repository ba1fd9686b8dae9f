# F25: Calibration refused a wrong table late, and NaN never

**Status.** Fixed.

**How it showed.** Found by an independent tester.
With a wrong `table` or `channels`, `calibrate` added its guest, used up its name and waited for a whole integration before it failed.
`solve_gains` turned visibilities with NaN into gains of NaN.

**Cause.** Only `set_table` looked at the table, and the solver checked only the shape of its input.

**Fix.** Both check first.

**Tests.** `tests/python/test_calibration.py`.

**Cost.** None.

**What was tried and failed.** Nothing.
