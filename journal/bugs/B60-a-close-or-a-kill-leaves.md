# B60: A close or a kill left acknowledged samples without their flags

## Who found it

An independent test of the gateway, and one of file formats, at d8f0b98b.

## How it showed, and its cause

- A bare `feed --close` closed only the samples. A reader of the flags never ended, and a live gateway's last 4,096 to 20,480 tokens never got theirs.
- A feed marked its file finished while its flags were still on their way. Killed then, it could not be repeated.

## Fix

The slice's record names the input of its flags. A bare close completes a gateway's flags and closes them. If an interrupted file's flags are behind, it is refused, since only that file has them.
A file is finished once its samples and its flags are acknowledged. A feed that a shorter slice cuts off still sends its flags up to the end.
A feed that is killed and then filled still gets zeros for its last flags ([A82](A82-a-fill-after-a-killed-feed.md)).

## Tests

[test_placing_files.py](../../tests/ingest/test_placing_files.py), [test_slice_record.py](../../tests/gateway/test_slice_record.py)

## Cost

A bare close opens a second source. Speed was not measured.
