# A69: Zeros were flagged as real, and real samples as missing

## Who found it

An independent test of file formats, and one of the gateway, at d8f0b98b.

## How it showed, and its cause

- Two inputs shared one `arrived`, and the second feed sent no flags for its missing frames.
- A GUPPI block with a short `NPKT` was flagged as real, and a sound one with an earlier block's `DROPBLK` as missing.
- A gateway read missing flags off the samples, and took a stretch for real just if it was not all zeros. That was wrong for a stretch that a file had begun and the gateway had padded, and for zeros that had arrived.

## Fix

- Flags that belong to another input are refused.
- `NPKT` is compared with a block's packets, and `DROPBLK` is heeded only without `NDROP`.
- A stretch is flagged as missing before it is padded. Zeros are real if the predecessor said so, or if the successor heard zeros there.
  If a gateway with no standby is killed between samples and their flags, nobody knows, and a stretch of zeros is flagged as missing.

## Tests

[test_mended_flags.py](../../tests/gateway/test_mended_flags.py), [test_damaged_recordings.py](../../tests/formats/test_damaged_recordings.py)

## Cost

None is known. Speed was not measured.
