# A66: One lost frame or a dead digitiser moves a VDIF file's samples in time, or to another antenna

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

- An invalid frame with a stale time put 576 zeros before a file, and one with a stale thread added an antenna. Any header within some seconds was believed.
- A later file that lacked thread 0 had thread 1 stored as antenna 0. A slice did not remember its threads.
- The loss of a second's last frame doubled the rate of an EDV 1 file. The program's rate counted only if the frames' numbers reached it.
- Filled frames at the start of a file vanished without a word.

## Fix

An invalid frame lengthens the stream only if it lies at that end of its file, and by no more frames than the file has there. A thread of only a few invalid frames, which other threads lack, is no antenna.
The slice's record has a digest of its threads. The program's rate settles which reading of EDV 1 is meant. Frames of no true time at either end are named in a note.

The token's shape was rejected as a way to tell a stale thread from a dead one: a file may hold the slice or the whole token, so that could again put one antenna in another's place.

An independent test of this fix found that it dropped a truly timed invalid frame that was reordered at a file's end. Such a frame now stays if other threads' valid frames reach its time, or if its own thread has no gap for which it could stand.

## Tests

[test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py)

## Cost

Renumbered threads need `--at`. Threads are recorded from cluster version 30 on, so files that were fed before `upgrade --finish` are not compared.
