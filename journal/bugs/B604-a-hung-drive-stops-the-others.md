# B604: One hung drive kept the last copies on a node's sound drives from being rescued

## Who found it

An independent test of the core at c7f8ded0.

## How it showed, and its cause

One drive hung, and the other node lost its disk. Of 60 frames on the sound drive, one was copied, and `give-up` discarded the rest.

The node has one small window of reads for requests, one for copies and one for fetches. The hung drive's reads never left them.

## The fix

Once a drive's read has hung for 7 s, which is when a disk counts as failed, that read and all later ones of the drive fail at once. It is then like a dead drive. An answer that comes after all is still used.

## Tests

[test_failed_drives.py](../../tests/storage/test_failed_drives.py), and the test in [reader.rs](../../crates/node/src/reader.rs)

## Cost

The sound drives' reads can wait for those 7 s.
