# B56: An 8-bit filterbank of a beam that begins late is all 255, and is confirmed

## Who found it

An independent test of file formats, at d8f0b98b.

## How it showed, and its cause

Beam 1 was zeros for its first 300 spectra, while beam 0 was live. With `--bits 8`, its next 700 spectra became 255, and were confirmed. One count of spectra fixed the levels of all files.

## Fix

Each file has its own count. `.levels` gets only spectra with signal, each at its own number, so a dead beam's stays empty. The provenance says which spectra were measured.
A provenance of d8f0b98b does not. Its files are measured as that release did, and a file keeps those levels if it has later signal. One that already holds signal with no levels is refused.

Two other designs lost. A count for each file and nothing more would let one dead beam's `.levels` grow for ever. Stopping the reader at a late beam refuses ordinary input.

## Tests

[test_kept_data.py](../../tests/formats/test_kept_data.py)

## Cost

When a beam begins, its zeros are written again with the new levels, at each sync during its first 256 spectra. The reader waits for that. Speed was not measured.
