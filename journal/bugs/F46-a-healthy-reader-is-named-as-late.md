# F46: A healthy reader is named as late while input pauses

## Who found it

An acceptance run showed it, and it was listed as a limit. An independent audit at d8f0b98b ruled that it breaks P58 and P198.

## How it showed, and its cause

After a feed of 3.5 frames, `status` waited for "the consumer to take what it has been sent", and the delay grew without end.
Readers get whole units, but the delay was counted from the input of the unit's first token.

## Fix

The delay counts from the input of the unit's last token.

## Tests

[test_idle_reader.py](../../tests/operating/test_idle_reader.py)
