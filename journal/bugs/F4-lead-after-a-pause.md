# F4: after a pause of the input, output outlasted the controller by less than the lead

**Status.** Fixed. A pause that a few tokens cut in two was [F11](F11-pause-cut-in-two.md).

**How it showed.** Found by the review of a789985, through the outside check.
With a lead of 5 s, a pause of 2.7 s and then 2 s of input, output went on for less than 4 s without a controller.

**Cause.** A pause under three seconds counted towards the pace. And a leader that took over during a longer pause halved the lead that it had inherited, or dropped it.

**Fix.** `controller/trail.rs`. The pace is also measured without the one gap that is over twice as long as any other, and the higher counts. Regular gaps are still
part of the pace, and so are two like pauses within two leads. A leader keeps the inherited lead through its first rest.

**Tests.** `tests/tables/test_horizon.py`, and three unit tests of `Trail`.

**Cost.** If the input catches up slowly after a stall, the horizon lies a little further ahead for two leads, and so does the earliest update.

**What was tried and failed.** Nothing else.

**Attacks.** The tests on real processes passed on two cores of a busy machine. Nothing new was staged.
