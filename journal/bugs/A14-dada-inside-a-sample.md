# A14: a DADA file that began inside a sample was fed with its antennas rotated

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
If the first file's `OBS_OFFSET` was no multiple of a sample's size, antenna 0 got another antenna's data.

**Cause.** `dada::Reader` counted tokens from the first byte.

**Fix.** It counts from the first whole sample, and `feed`, `run` and `reference` say that one is left out. Appending such a file
to a stream is refused: the sample that the two files share would be lost, and every later one would be early. Naming both files
with `--at` feeds it.

**Tests.** The two `test_a_dada_file_*` in `tests/ingest/test_feeding.py`.

**Cost.** None.

**What was tried and failed.** Nothing.

**Attacks.** Three files that were cut inside samples were fed as the error advises: the first, the first two, and the last two with `--at`. The stream
equalled the recording.
