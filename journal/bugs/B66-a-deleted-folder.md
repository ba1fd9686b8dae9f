# B66: A node whose folder was deleted went on acknowledging input

## Who found it

An independent test of clients' records, at 213cd142.

## How it showed, and its cause

The folder of a running node was removed. The node went on writing to its open file, and `status` counted those copies. Its restart, beside the loss of one other disk, then lost acknowledged input.

## Fix

After each sync, and once a second at rest, the store checks that its file is still in its folder. If not, the disk has failed: the node acknowledges nothing and is marked down after 7 s, but can still be read.
With fewer than two other sound nodes it stays up. `status` then names its disk, and counts its blocks as single.
At first it did not count them, which an independent test of operations at 4987c335 turned into a loss on two nodes.

Another, at 86724841, emptied or overwrote the file in place. The node found its bad blocks one by one, at 8 MB/s, and `status` was clear in between. The loss of the other disk then lost input.
Now damage to the journal, or a second bad block within a minute, has [every block read again at once](../../crates/protocol/src/node/storage/scrub.rs), and each counts as single until it has been. One bad block has eight more read.

Only `status` counted those copies at first. `drain` returned beside up to 1,000 of them, in 5 runs of 5, and `forget` went by the same word of each node.
Now [one function](../../crates/protocol/src/node/storage/repair.rs) gives both the count and that word, which a serving node takes back while any of its copies is unread, unreadable or in a deleted file.

## Tests

[test_deleted_folder.py](../../tests/storage/test_deleted_folder.py), and [files.rs](../../crates/store/src/tests/files.rs)

## Cost

Two calls of `stat` for each sync, and one reading of the whole store after such damage, for which a drain waits. Speed was not measured.
