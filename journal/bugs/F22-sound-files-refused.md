# F22: Sound DADA and `.npy` files were refused

**Status.** Fixed.

**How it showed.** Found by an independent tester.
baseband's MeerKAT sample (`ORDER FTP` with one channel), a file longer than its `FILE_SIZE`, and transposed or big-endian arrays were all refused.

**Cause.** `ORDER` was judged by its first letter, all bytes after `FILE_SIZE` were taken for a header, and the `.npy` reader could not convert.

**Fix.** Axes of length one do not count in `ORDER`. A header is expected only where there is a sign of one. The `.npy` reader swaps bytes, and transposes in bounded windows.

A second tester found headers that the stricter reader refused and the first release had read: `PICOSECONDS 0.0`, an exponent in `MJD_START`, a remark without `#` after
`UTC_START` or `ORDER`, `STATE Complex`, and the template `yyyy-mm-dd-hh:mm:ss`. All are read again.

**Tests.** `tests/formats/test_foreign_files.py`.

**Cost.** None.

**What was tried and failed.** See [the journal](../files-and-labels.md).
