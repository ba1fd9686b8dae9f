# A37: `Tracker` dropped units

**Status.** Fixed.

**How it showed.** Found by an independent tester.
`weights` took an angle in hours for degrees, so the beam pointed elsewhere. Places and cables lost their units in the same way.

**Cause.** `np.asarray` and `np.broadcast_arrays` strip the unit of a quantity.

**Fix.** Every numeric argument goes through one function that converts it.

**Tests.** `tests/formats/test_tracker_units.py`.

**Cost.** None.

**What was tried and failed.** Nothing.
