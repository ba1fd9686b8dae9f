# B489: After an upgrade, `dump --salvage` reached nothing that was sent during the stop

## Who found it

An independent test of upgrades and the operator's commands at 572a65b0.

## How it showed, and its cause

The readers confirmed the zeros within seconds, and that input was freed. A dump read the stored samples and flags first, and so failed, although the salvage file had everything.

## Fix

A dump with salvage files takes released input for holes. Zeros there could stand for samples that the stream had as real, so it is refused if the files lack any, and names those tokens. `--allow-holes` takes it all the same.

## Tests

[test_replacing_a_gateway.py](../../tests/gateway/test_replacing_a_gateway.py)

## Cost

None.
