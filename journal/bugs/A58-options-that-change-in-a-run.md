# A58: A gateway took options that contradicted those of the run's other gateways

## Who found it

An independent test, as siblings of [A50](A50-forgotten-origin-or-step.md), and one of the gateway at d8f0b98b.

## How it showed, and its cause

A gateway with `--antenna-ids 12,70` in place of `70,12` stored the two swapped, and flagged as real. Another `--layout` moved channels. One that lacked its `--flags` wrote another input's.
If the first slice lacked `--origin` or `--timestamp-step`, the others only warned. The note lacked the layout, its flags were never compared, and ids were compared only within a slice.

## Fix

The slice's record has digests of its ids and its layout, the input of its flags, and whether its origin and step were mere defaults. A gateway that differs is refused before it opens anything.
`--replace-ids` names the old digest, since a plain switch would stay in scripts and turn the check off for good.

A slice's first gateway works out its own digest for each other slice's antennas, and compares them. A digest cannot tell a swap from senders that really differ, so those need `--own-senders`.
Nothing can tell that the very first gateway lacks an option until a second one starts. Origins that were both stated, and differ, still get a warning ([A81](A81-a-missing-or-wrong-origin.md)).

## Tests

[test_slice_record.py](../../tests/gateway/test_slice_record.py), [test_changed_options.py](../../tests/gateway/test_changed_options.py)

## Cost

An array of unlike senders needs `--own-senders`.
