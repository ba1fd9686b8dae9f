# A42: `Tracker` dropped the unit of a `timedelta64`

**Status.** Fixed.

**How it showed.** Found by an independent tester.
`seconds=np.timedelta64(1, "m")` gave a table for one second, and cables in `timedelta64[ns]` counted as seconds.
The RA `+04:00:00` counted as degrees, though `04:00:00` is refused as ambiguous.

**Cause.** astropy casts a `timedelta64` to a plain number. The pattern for an ambiguous RA allowed no sign.

**Fix.** A `timedelta64` is converted to seconds first, and the pattern allows a sign.

**Tests.** `tests/formats/test_tracker_units.py`.

**Cost.** None.

**What was tried and failed.** Nothing.
