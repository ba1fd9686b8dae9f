# B81: Salvage went to a file that had been replaced

## Status

Fixed.

## Who found it

An independent test of the operator's tools.

## How it showed, and its cause

It breaks P100. The salvage file was renamed and compressed, and an empty one took its name, as logrotate does. The 20 later packets counted as `salvaged`, and none was on disk. The gateway asked only whether the path existed.

Two more cases had the same cause. A file that was copied and cut to nothing got a hole in place of its header. One that was renamed to `NAME.1.pcap` was overwritten by its successor.

## Fix

Before and after each write, the gateway checks that the path still names its file, and that the file has not shrunk. Otherwise it writes to a new one, under a name that holds nothing.
A tool that copies a file and then cuts or replaces it still loses what was written in between, so the manual says to rename it.

## Tests

[test_salvage_file.py](../../tests/gateway/test_salvage_file.py)

## Cost

Three more calls of `stat` for each batch. Speed was not measured.
