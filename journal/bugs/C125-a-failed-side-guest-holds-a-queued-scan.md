# C125: A side guest that has failed stops the stream at a handover by `add` and `remove`

## Who found it

An independent test of the guests at ff6fba0d. It came with the second fix of [B87](B87-a-monitor-passed-for-an-heir.md). f363b706 and d8f0b98b do not have it.

## How it showed, and its cause

A side guest failed at 2000. The next scan had been added `--at 7680` before that, and the main program was removed at 8192. The input was kept from there on, in 3 of 3 runs. With more input, the disks filled and the source stopped. A plain `remove` of the side guest did not help.

`comes_first` in `kept_input.rs` takes no younger guest for a successor unless it takes over at its own start, even if it starts long after the fault.

## Fix

[The main program is a stated fact](../main-program.md). A side guest has no term, so its fault keeps nothing.

The marked test was wrong, since it had a twin. A side guest that fails before a queued scan starts has the same commands and the same fault as a scan that fails while it overlaps the last one, with a monitor added after it. To free the input of the first would lose that of the second, which is B87. So that `remove` is now refused, and the test runs both answers: `--next scan2` frees the input, and `--next side` keeps it.

## Tests

[test_stated_main.py](../../tests/guests/test_stated_main.py)
