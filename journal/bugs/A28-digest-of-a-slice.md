# A28: Small files of a slice were taken for one another

**Status.** Fixed.

**How it showed.** Found by an independent tester, as a suspicion that a test then confirmed.
Two files of 2 kB that differed in one token had the same digest. So the second would be refused as fed before, or would continue an interrupted feed of the first.

**Cause.** Only files of up to 64 MiB are hashed in full, and their size was worked out from whole tokens, although they held a slice.

**Fix.** The size is that of the slice.

**Tests.** `small_files_of_a_slice_of_a_large_token_are_told_apart` in `crates/client/src/samples.rs`.

**Cost.** A large file of whole tokens is read once more if its slice has under 64 MiB.

**What was tried and failed.** Nothing.

## Attacks

By an independent tester, on real processes.
Two 80 MB files that differed in one value of a 10 MB slice were told apart, and each was refused when fed again. The time that hashing takes for a thin slice of a very large file was not measured.
