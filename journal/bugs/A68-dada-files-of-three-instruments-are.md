# A68: DADA files of three instruments are scrambled

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

Files of LowCBF, MeerKAT and KPSR hold heaps of many samples for each channel. They were read without a word, with 99% of their values misplaced. The list of instruments that pack their samples lacked them.

## Fix

Their voltages, and those of Boreas, LFAASP and MidCBF, are refused unless `ORDER` and `INNER_T` describe the heaps. No list is complete, so a `RESOLUTION` of several samples with no `ORDER` is refused too. Heaps of which a header gives no sign cannot be seen.

An independent test at 4987c335 found two more cases, which [test_hidden_layouts.py](../../tests/formats/test_hidden_layouts.py) shows. `INNER_T` with no `ORDER` is now refused.
Two short VDIF frames that made up one length passed for a real frame, so a frame with another's header in its payload now counts as missing. That is one more pass over each frame, whose time was not measured.

## Tests

[test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py)

## Cost

A file with such a `RESOLUTION` and no heaps needs `ORDER T`.
