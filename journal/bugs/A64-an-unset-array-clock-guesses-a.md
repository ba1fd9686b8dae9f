# A64: An unset array clock guessed a timestamp's wrap

## Who found it

An independent test of the gateway at d8f0b98b.

## How it showed, and its cause

While the clock was unset, a timestamp was taken to lie up to 15/16 of a wrap beyond the stored samples. With an origin further ahead than 1/16, all samples were stored a wrap late. After an outage of the gateways and the leader that outlasted a wrap, they were stored a wrap early.

## Fix

While the clock is unset, the time of day chooses the wrap. The active gateway notes the time of sample 0 with the controller once the clock is set, and again when it has drifted by a second. Until there is such a note, the program's `start` stands for it.

`start` alone would not do, since it is optional, and a recording that is played back has an old one. For that reason it is ignored if it puts the digitisers over `--longest-gap` ahead.
A new stream with no usable `start` has nothing to go by, and still takes the wrap as before.

## Tests

[test_wraps.py](../../tests/gateway/test_wraps.py)

## Cost

The gateways' time of day must be right to half a wrap. Flags wait for the controller while the note is written, which is at most once a minute. Speed was not measured.
