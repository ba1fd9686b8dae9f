# A635: A full salvage file lost the note that a sender contradicts the layout

## Who found it

An independent test of the clients and connectors at 8602a251.

## How it showed, and its cause

A sender with no descriptors filled the file, and was then refused. `dump --salvage --layout plain` merged 18,280 of its swapped samples.

The note was an ordinary packet: subject to the limits of the file and the queue, and tried once.

## Fix

Notes pass both limits, are written apart from other packets, and are tried again every 0.1 s until they are written. Only the first 16,384 are, so that forged senders cannot fill the disk.
A dump that is made while the disk is still too full for one note can lack it.

To have `dump` read `refused-*.json` lost: a refusal there ends when its sender is mended or the file is deleted, while the doubt of its earlier samples must stay. On a full disk that file cannot be written either.

## Tests

`test_a_contradiction_is_noted_although_there_is_no_room` in [test_unsound_salvage.py](../../tests/gateway/test_unsound_salvage.py)

## Cost

The file may pass its limit by about 2 MB.
