# F646: Copies on a hung or dead drive went on counting, and `status` was all clear

## Who found it

An independent test of the operator's tools at c7f8ded0.

## How it showed, and its cause

A node had been given a second drive behind a backlog, and its first failed while nothing was fed or read. `status` stayed all clear, so another node's disk was replaced, and up to 307,000 acknowledged tokens were missing.

The node judged its drives as one disk, by the last read that had ended. Scrubbing could stay on the sound drive for hours, and each good read there cleared the blame.

## The fix

[drive_watch.rs](../../crates/node/src/drive_watch.rs) has every drive read once a second, and times each drive's calls. The node is as well as its worst drive, whatever the others do.

## Tests

[test_failed_drives.py](../../tests/storage/test_failed_drives.py), and `good_reads_and_probes_do_not_hide_a_bad_drive` in [disk_health.rs](../../crates/protocol/src/node/storage/disk_health.rs)

## Cost

A read of one page a second on each of several drives.
