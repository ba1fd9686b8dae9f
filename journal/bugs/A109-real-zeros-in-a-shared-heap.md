# A109: A dead antenna that shares its heaps loses its flags when a gateway is killed

## Who found it

An independent test of the clients at 69461e10.

## How it showed, and its cause

With `--heap-antennas 2`, one antenna sent only zeros. After five kills of a lone gateway, 25,600 of its stretches were flagged as missing, while the other antenna of the same packets was flagged as real. That breaks P80.

The fix of [A89](A89-a-killed-gateways-real-zeros.md) listed a stretch only if all of its heap's antennas were zeros, but a successor reads each flag off its own samples. A standby's memory of zeros had the same mistake.

## Fix

Both went by each flag's own bytes, in any order of the heap. They have since been replaced by [flags in the samples' blocks](../flags-in-blocks.md).

## Tests

[test_real_zeros.py](../../tests/gateway/test_real_zeros.py)

## Cost

Such frames now pay what those of A89 do. Speed was not measured.
