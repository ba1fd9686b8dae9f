# G16: a test took output in short units for a hang

**Status.** Fixed. The fault was the test's.

**How it showed.** Found by the project's own timed tests, once, at 1ec789e9, while other work took five of six cores.
In `test_a_switch_of_many_states_stalls_for_at_most_500_ms`, `switch` returned, and then no output seemed to come for 180 s. Nothing was logged.

**Cause.** The test counted the whole frames in each array, and dropped the rest. On slow cores the controller may choose
a plan whose span is a quarter of a frame. Each array then has 64 tokens, and counted as nothing.

The logs of that run are gone, but the same signs were staged once in 24 tries, with all processes on one core beside busy loops.
The count stopped at the cut, at 13,312 tokens, while the reader went on to 20,288.

**Fix.** The test counts all tokens, and notes when each frame is whole. Its limits are the same, and so are its times
if frames come whole. A hang now shows what `status` waits for, and the errors of the threads that feed and read.

**Tests.** `test_control_frames_are_counted_under_a_plan_with_shorter_units` in `tests/switches/test_many_states.py`.
It fails with the old count.

**Cost.** None.

**What was tried and failed.** 84 runs on crowded cores did not show it, since the choice of such a plan is rare.
Why the controller chose it was not traced. In the staged run it carried less than plans with whole frames did in like runs.
