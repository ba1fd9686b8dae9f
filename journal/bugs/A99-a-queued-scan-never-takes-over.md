# A99: A queued replacement never became the main program if the one before it had ended early

## Who found it

An independent test of the core at 86724841.

## How it showed, and its cause

A scan failed or was swapped while the next was queued, and a guest took over. Dumps of the next scan had the old frequency. A monitor stopped being best-effort, so it could fill the disks.
A replacement does not end a guest that is added after it was queued, and the succession stopped at the first main program with no end.

## Fix

A replacement takes over at its start, whatever runs there. A guest that it displaces without ending may take over again later, if no other can. The run remembers the scan that relieved it. An independent test of the first fix showed the need for both.

## Tests

[test_queued_scans.py](../../tests/guests/test_queued_scans.py)
