# A failed read frees nothing

2027-01-04. A block that cannot be read stays on its disk, in quarantine, and is read again with backoff.
It goes only when a good copy is synced in its place, a later block of the same position is, or the floor passes it.
A store that meets I/O errors as it opens retries for ten seconds, and then stays shut.

## The problem

A node took any failed read for corruption, freed the block, and asked its partner for another. With half a second of `EIO` on
every node both holders did so at once, and acknowledged input was gone although no byte had been harmed. The simulator could not
see it: its only read fault was a flipped bit, which lasts, and which it never put in a last copy.

Reading the other paths that free something found four more ways to lose a good copy:

| where | what happened |
|---|---|
| a chunk of a table or a snapshot | was freed in the same way, and was not even remembered as damaged |
| a shorter block arrived for a damaged one | the node forgot the longer block |
| a restart found two blocks of one position | the earlier was freed before the later had been read |
| opening the store | a failed read of the last group counted as a torn write; an error on one copy of a journal page and a wrong checksum on the other counted as no page; a file with no readable journal was written over |

## The options

| option | verdict |
|---|---|
| Free after a wrong checksum, keep after an I/O error | No. Cables and controllers also return wrong bytes for a while. |
| Free after so many failed reads | No. It only moves the length of the fatal spell, and freeing gains one block of room. |
| Keep every unreadable block until it is replaced | Chosen. The store writes a replacement beside the old record, and drops that after the sync. |

One decision still needs a verdict on the bytes. A restarted source passes over a damaged block that no other node knows of, since
it would otherwise wait for ever for a block that was never acknowledged. That now takes eleven wrong checksums in a row, over more than ten seconds.
I/O errors count only while the disk passes its probe. Otherwise the source waits until the disk recovers or its node is stopped and forgotten.

## What remains

After a crash, a record of the last group that fails its checksum cannot be told from a torn write. Opening reads it again for one
second, and then drops it. Wrong bytes for longer than that, on both holders, as both restart, would lose that block.
Every start after a torn write takes that second longer. [B10](bugs/B10-wrong-checksums-at-a-restart.md) has since closed this: no block of that group has been acknowledged.

## What the simulator gained

Reads fail on one node or on all, with I/O errors or wrong checksums, for up to 8 s. Freeing a rotten copy is now judged like any
other free, and so is freeing a table or a snapshot. The old behaviour is a planted bug, which 10 of the first 120 seeds catch.

The longer wait also showed a fault in the simulator. Its operator should `forget` an absent node when a restarted source waits on a damaged block,
but it looked for restarts in a copy of the view that left out the sources, and so never did.
