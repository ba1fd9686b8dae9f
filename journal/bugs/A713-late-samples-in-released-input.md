# A713: A dump of released input had late samples where the stream had others

## Who found it

An independent test of the input path at 09c47c97, on real processes.

## How it showed, and its cause

A second sender used an antenna's number, behind the true one, and was salvaged as `late`. Once the input was released, `dump --salvage` gave 51,200 of 51,200 samples from it. The fix of [B489](B489-salvage-of-released-input.md) took all released input for holes, though its flags are unknown.

## Fix

The gateway marks each fragment that may have had a rival in the stream with item `0x7109`: all but those that overflowed, were incomplete or were held at its end. In released input, a dump puts marked ones into `.doubted`.

Files of earlier releases have no mark and no cause, so for them the bug is open, and that case of the test is marked. Marking the believed fragments instead would have closed that too, but the upgrade from 572a65b0, for which B489 was fixed, has only such files.

## Tests

[test_replacing_a_gateway.py](../../tests/gateway/test_replacing_a_gateway.py)

## Cost

Eight bytes for each marked fragment. Late samples that really filled a hole are in `.doubted` once it is released. A dump with any marked fragment in its span writes a draft of that file, and drops it if it is empty.
