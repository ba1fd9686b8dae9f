# A40: a sender that one gateway refused was misread by the next

## Status

Fixed. Descriptors that no gateway has heard still bind nobody, unless `--require-descriptors` is given.

## How it showed

Found by an independent tester. A sender's descriptors contradicted the input, and it sent them only once. A standby that started later misread its packets.
The active gateway, which refused that sender itself, took 75,776 wrong samples from the standby as real. A takeover or a restart did the same.

## Cause

What a sender had described was known only to the process that had heard it.

## Fix

Each sender that has ever been refused has a *verdict*: its fault, or that it has been mended. Every message on a link carries all verdicts, and the newest wins.
A gateway applies them before it answers the message, and first salvages what it holds of a sender that it may have misread. So no supply is made in ignorance of the asker's verdicts.
The end of a refusal holds only for packets that arrive after it is learned, since a slow gateway may still have older ones in its socket.
Verdicts are also saved in the salvage folder, and read at the next start if the layout is the same.

## Tests

`tests/gateway/test_shared_refusals.py`.

## Cost

A sender that is mended while no gateway listens, keeps its port and never repeats its descriptors stays refused. It is salvaged, and named with the cure.
If only a standby hears the descriptors, the active gateway misreads until the next message on the link, which is due every 20 ms.

## What was tried and failed

These were weighed, and not built. Verdicts by address alone miss a sender with a socket for each gateway, as spead2 has with one stream for each, so a verdict also names antennas.
Verdicts by antenna alone would let one stray packet silence a sound digitiser. Passing them through the controller would leave a new link unguarded until the next report, and a new leader knows nothing.
