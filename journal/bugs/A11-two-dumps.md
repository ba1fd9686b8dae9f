# A11: two dumps of one moment mixed their samples, and a dump overwrote a file

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
Two dumps with one `--from` and no `-o` had one name. The first reported success, with the other's antennas in
its file. A dump that waited for samples replaced a file that had appeared meanwhile.

**Cause.** Both wrote the draft `FILE.part`, and the name was checked only at the start.

**Fix.** Each dump has a draft of its own. It checks the name again, under the file's lock, as it renames. If the name is taken,
it fails, keeps the whole draft and says where that is, since the cluster may have released the samples.

**Tests.** `test_two_dumps_*` and the two `test_a_dump_*` in `tests/formats/test_recordings.py`.

**Cost.** The draft of a dump that was killed stays until somebody deletes it. The next dump of that name used to overwrite it.

**What was tried and failed.** Nothing.

**Attacks.** Eight dumps of different antennas waited for the same samples with one name, six times. Each time exactly one succeeded, and every other
named a draft with its own samples.
