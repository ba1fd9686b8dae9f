# Which files continue which

2027-01-10. A file is a stretch of a stream that has an identity. It continues another only if the identities are equal, it begins within that one or at its end, and any overlap has the same bytes.

## The problem

An independent test of the connectors at 572a65b0 found six wrong results with plain use or one kill: [A476](bugs/A476-two-vdif-scans-are-joined.md), [A477](bugs/A477-one-beam-spliced-onto-another.md), [A482](bugs/A482-a-guppi-file-of-one-block.md),
[B479](bugs/B479-the-file-of-a-forgotten-guest.md), [A405](bugs/A405-resume-keeps-stale-files.md) and [A480](bugs/A480-resume-after-a-killed-force.md). Each matched files by something less than what decides their bytes: a name, a length or a start.

## The design

| file | its identity | who checks |
|---|---|---|
| DADA or GUPPI | the format, start, rate, band, source and beam, and GUPPI's `PKTSTART` | `stretch::recordings` sorts files by it. The format's reader checks the files that are joined, for `feed` too |
| VDIF, filterbank, `.npy` | none, since they name no observation | only the user joins them, with `feed` |
| what `read` writes | the run, the output's name and number, and the slice | `Recording::to_file` |
| what `reprocess` writes | a digest of the release, the program, its settings, the format, and each file that was read or written | `Product::is_made` |

## Options that lost

They were weighed on paper.

- **One function for all four.** The last two compare one value for equality, and have no order or overlap. A common type would have had no logic in it.
- **`BEAM` in the name by which a feed's log knows an observation.** A file of another beam would then be a stranger, which a later `feed` appends as a new scan with no check of its place. Stored logs would also have needed a second name.
- **Hashing the recordings for `--resume`.** That reads the whole archive, which is most of the work. Paths, lengths and times of change err only towards making a file again, unless somebody forges a time.
- **Writing the digest after the files have their names.** A kill between the two would leave a file that `--resume` cannot tell from a stranger's, and so must refuse. The digest covers the drafts' lengths and times, which a rename keeps, so it can go first.
- **Letting `--resume` overwrite a file with no digest.** It may be a cluster's recording, which cannot be made again.

## What is left

Two beams with no `BEAM`, of which one begins exactly where the other ends, are the same files as one beam in two parts.
