# B421: The manual said that only `stop --discard-unread` goes on after two lost disks

## Who found it

A reading of the manual at 572a65b0.

## How it showed

That discards all unread input, which `give-up` would keep.

## The cause

The sentence was older than `give-up`.

## The fix

[Operations](../../docs/operations.md) now sends the reader to `give-up`.

## Tests

None. It is a sentence.

## Cost

None.
