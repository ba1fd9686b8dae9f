# B721: `give-up` takes a part of a frame that two live nodes hold

## Status

Open. No fix was tried.

## Who found it

An independent test of the census at 6c891406, three times in three.

## How it shows, and its cause

A source is killed in a `flush`, and leaves a gap and then a part of a frame. Its successor adopts that stray, and is killed before it sends. Nothing is missing, but `retune give-up` gives that frame up.
The next source's samples for it are acknowledged and dropped. With a whole frame as the stray, the command is refused.

Beyond what the leader knows to be acknowledged, a node shows only whole frames to a survey. So the frame seems to be one that a scan found and no node has.

## What to try

Have a node show a frame if it has as much of it as the last scan found. That also lets a part stand for a frame whose rest was acknowledged and lost, so it needs the drawn double losses run on it.

## Tests

[test_storage_partial_stray.py](../../checks/finds/storage/test_storage_partial_stray.py), marked
