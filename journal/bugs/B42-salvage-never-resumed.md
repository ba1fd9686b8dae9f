# B42: salvage never resumed after trouble with its file

## Status

Fixed. It was in no release.

## How it showed

Found by an independent tester. A salvage disk was full for a second, or the folder was missing when the first packet came. All later packets were lost too, until the gateway was restarted.
If the file was deleted to make room, later packets were counted as salvaged and were nowhere, and the gateway exited with status 0.

## Cause

The writer gave up at its first error, and never checked that its file still had a name.

## Fix

An error costs only its own batch. Before each batch the writer looks for its file, and begins a new one, in a new folder if need be, if that has gone.
So renaming a file that has reached `--salvage-limit` also lets salvage go on.

## Tests

`tests/gateway/test_salvage_file.py`.

## Cost

One `stat` for each batch, on the writer's own thread.

## What was tried and failed

Nothing.
