# A82: A fill after a killed `feed` flags acknowledged samples as missing

## Who found it

The fix of [B60](B60-a-close-or-a-kill-leaves.md) left it, and a later test showed it on real processes.

## How it showed, and its cause

It breaks P80: the flags do not say which samples are real. A feed of a VDIF file was killed once its samples were acknowledged, and `retune fill x arrived` followed.
All 203 stretches kept their samples, and all 203 flags were 0, in 7 runs of 7. The nodes answered 50 ms late, which lengthens the time for which flags trail samples.

Only the file has a feed's flags, so the fill writes zeros from the last acknowledged flag on. It completes a killed gateway's flags first, and those were right in 19 runs of 19.

## Fix

The slice's record is now a write-ahead log of the flags, in run-length code. A feed sends no new sample before the record has its flag. A fill, a bare close and a gateway send those flags first.
Sending flags before their samples would have left a 1 over a fill's zeros. Reading them off the bytes is wrong for real zeros and for GUPPI. Refusing the fill would have held up `fill_after`.

The seeded test then found the other edge of a fill. The flags' zeros could run ahead of the samples', and a feed stored real samples under them. It now ends the flags' fill first, and the samples' no sooner.

The log has since been replaced by [flags in the samples' blocks](../flags-in-blocks.md), and the costs below have gone with it.

## Tests

[test_flags_of_a_killed_source.py](../../tests/ingest/test_flags_of_a_killed_source.py), [test_random_recordings.py](../../tests/ingest/test_random_recordings.py)

## Cost

Flags get an eighth of the record, at most 512 bytes. A file with more losses than that holds goes in batches, each of which waits for its acknowledgements and a commit. Speed was not measured.
An independent test found that this stopped a feed while no controller ran. It now goes on after 2 s, unlogged. If it is killed then, a fill of its flags waits until it is repeated, and the leader's log says so.
Cluster version 29 has no room for them, so the first fix acts once the upgrade is finished.
