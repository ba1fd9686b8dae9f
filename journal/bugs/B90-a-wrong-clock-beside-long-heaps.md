# B90: One wrong clock costs the other antennas samples if heaps outlast `--wait`

## Status

Open. No fix was tried.

## Who found it

An independent test of the clients at 95b1462e. d8f0b98b has it too.

## How it showed, and its cause

Four antennas sent heaps of 0.64 s, each in one burst. One then stamped its heaps 1.28 s ahead, and sent them 0.3 s after the others.
The sound three lost 420 to 432 of their next 768 packets, in 3 of 3 runs. With the same timing and a right clock they lost none. That breaks P79 and P102.

The cause was found by reading. Between bursts no majority is live, so `follow_majority` gives the furthest live vote as the front, and that is the wrong one.
`Gateway::handle_time` cuts it to the coasting clock, so zeros run into the heap that the others have yet to send.

## Tests

[test_gateway_long_heaps.py](../../checks/finds/gateway/test_gateway_long_heaps.py)
