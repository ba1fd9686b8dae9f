# A70: Labels are wrong: a mirrored sideband, the default frequency, channels as polarisations, a leap second, a pointing

## Who found it

An independent test of file formats, one of clients' records, and one of the guards, at d8f0b98b.

## How it showed, and its cause

| what was wrong | cause | now |
|---|---|---|
| A negative `OBSBW` gave mirrored labels. | Only DADA and VDIF reported a lower sideband. | It is refused, unless the band is declared. |
| A copy of voltages with a negative `BW` had a positive one. | Only the order of the channels was compared with the band. | The sideband must be `lower`. |
| A dump of `[channel, pol]` had `NCHAN 1`. | Only a last axis counted as channels. | The axis is found by its name. |
| A table of `fchannel`, and VDIF's width, escaped the check of the band. | The readers dropped them. | Both are checked. |
| A file of 1,400 MHz gave a filterbank of 58.6 MHz. | `feed` only printed a note. | It refuses, unless given `--relabel`. |
| Times after a leap second were a second late. | Durations were added in Unix time. | Known leap seconds count. |
| `+54d43s` became 54°43′. | The letters were ignored. | They are heeded. |

## Fix

See the table. Refusing a wrong frequency only when a labelled file is written would spare scripts that write `.npy`. But a reader may have written its header before the feed begins, so only the feed can refuse in time. A `start` that differs is still only a note, since later scans and `read --start` make that ordinary ([A85](A85-a-file-of-another-start.md)).

An independent test of this fix found three faults in the refusal. It refused a true `TSAMP` of six digits, so it now allows their rounding, 5 parts in a million. It skipped the frequency under any slice of channels, and now does so only if the file lacks some. And for a second input at another frequency it advised `-D frequency`, which would refuse the first. It now advises a `band`, since without one that input's dumps would have the first's frequency.

## Tests

[test_true_labels.py](../../tests/formats/test_true_labels.py), [pointing.rs](../../crates/formats/src/pointing.rs), [time.rs](../../crates/formats/src/time.rs)

## Cost

Scripts that feed files under a program's default labels need the `-D` settings, or `--relabel`.
