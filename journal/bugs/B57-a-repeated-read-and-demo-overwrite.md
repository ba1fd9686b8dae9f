# B57: A repeated `read`, and `demo`, overwrite another file with no `--force`

## Who found it

An independent test of file formats, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

A `read` was killed before its first token, so its files counted as empty, and another recording took one name. Repeated, the first compared only headers, and cut the file. `demo` never checked its default `pulse.png`.

## Fix

`read` makes its first token safe alone. So while no token is safe, a file with more than that one spectrum, or with a provenance of its own, is somebody else's, and needs `--force`.
A digest that is written beforehand was rejected, since it would refuse the rubbish that a power cut leaves.
Later, the last safe spectrum is compared as well as the first, since two recordings can both begin with zeros. `demo` marks its picture, and replaces only that.

## Tests

[test_kept_data.py](../../tests/formats/test_kept_data.py)

## Cost

One more sync at the start of a recording. A `pulse.png` of an earlier release needs `--force` once.
