# A3: a `feed` that began a file after a fill shifted its antennas in time

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
Sample 0 of the file was put at the live position, so those antennas were late by the length of the fill, and
`feed` succeeded.

**Cause.** `Feed::begin` began a new file at the end of the stream, zeros included.

**Fix.** A new file begins where the zeros at the end of the stream begin, or where the last file ended if that is later. The
source's note now keeps that end, so files that lie wholly among the zeros still take their turns. After an interrupted file and
zeros, a new file is refused, since its place is unknown. `--at` skips zeros if the file begins among them, or if all before them
is the file that was fed last. `feed` says how many samples it left out.

**Tests.** `tests/ingest/test_feeding.py`: the two original cases, and one for each rule above.

**Cost.** The note of a finished feed ends with `to END`. One without it still parses.

**What was tried and failed.** At first `--at` skipped everything up to the last zeros. Then the samples before them were no
longer compared, so a wrong `--at` passed.

**Attacks.** Ten files of random lengths were fed in turn, with fills that ended at random before, in or beyond the next file. In four such runs
every sample was a zero or in its own place.
