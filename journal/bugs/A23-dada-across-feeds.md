# A23: a later feed doubled or skipped samples of a DADA observation

**Status.** Fixed.

**How it showed.** Found by an independent tester of the clients.
After files 0 and 1 of an observation, a feed of file 1, or of files 1 and 2, appended file 1 again. After file 0, a feed of file 2
closed up the gap. Each exited with 0, and all later samples had the wrong time.

**Cause.** `OBS_OFFSET` was looked at only within one command. The source's note had one digest for all the files of a command,
so a part of them, or a set that overlapped them, looked new.

**Fix.** The note also says where each of the last 8 observations lies in the stream. Files that would be appended anywhere else are
refused, and the error names the `--at` that fits. `--at` and `--again` overrule it, and place the observation anew.

**Tests.** `test_a_later_feed_neither_doubles_nor_skips_samples_of_an_observation` and
`test_an_observation_goes_on_from_where_it_was_last_placed` in `tests/ingest/test_feeding.py`.

**Cost.** The note is some 20 bytes longer for each observation. Files with the same headers that do not continue each other, such as
two dumps of one run, now need `--at` or `--again`.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
The script that first showed the bug passes. 290 random feeds of one observation's files, overlapping, with gaps, shuffled, cut inside samples, and some killed on the way, were each followed by a comparison of the stream with the observation, and no sample was doubled or skipped.
The `--at` that a refusal named for adding only what is new worked in all 39 cases.
