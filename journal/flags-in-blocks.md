# Flags in their samples' blocks

## The problem

Flags are a second input, which is written once the samples are acknowledged. A kill in between left samples without flags, and whoever came next had to find them.
There were four ways to do so, and each had been added for a bug of the one before:

| way | added for | failed |
|---|---|---|
| Read them off the samples | [A15](bugs/A15-flags-after-a-fill.md) | for real zeros, and for padding ([A69](bugs/A69-zeros-are-flagged-as-real-and.md)) |
| A standby remembers the zeros that it heard | A69 | with no standby |
| A list of real zeros, in the leader's memory and in a file | [A89](bugs/A89-a-killed-gateways-real-zeros.md) | for shared heaps ([A109](bugs/A109-real-zeros-in-a-shared-heap.md)), and if both were lost |
| A feed logs its flags in the slice's record | [A82](bugs/A82-a-fill-after-a-killed-feed.md) | while no controller answered |

## The design

A block says which of its tokens are real. So its flags are acknowledged, adopted and repaired with it, and no fault can part the two. One reader, [stored.rs](../crates/client/src/flags/stored.rs), copies them for a gateway, a feed, a close and a fill.

- **Flags are runs of bytes,** each with a bitmap of what is missing. Nodes know nothing of stretches, and a block can be cut after any token.
- **A stretch has the flags of its last token.** The source that completes a stretch knows whether all of it is real. So a stretch may span frames and sources, and no flag has to precede its padding.
- **The label says "absent", "all real" or "listed".** Only in the last case does the body end with a list. Both checksums and the digest cover that.
- **A longer block must repeat the flags of a shorter one.** Holders and jurors check that as they check the bytes. A source that sends found tokens again leaves their flags as they were.
- **The reader fetches whole blocks,** and takes only bytes that are final by the rule by which nodes compute. That needs no new message.

## Options that lost

These were argued, and not built.

| option | why not |
|---|---|
| Derive the input of flags on the nodes, with no second source | Users and stored runs feed it directly, so both paths would stay. |
| A row of bytes for each stretch, between the samples | Kernels read blocks in place, and packing works in whole tokens. |
| Always a list | Each sound block would be copied to append it, and would take another page. |
| Flags in the label | A label has 128 bytes at most, and is in many messages. |
| List only real zeros | A GUPPI block with dropped packets, or half a lost stretch, is not all zeros. |
| Count blocks without flags as missing | A gateway that follows a `.npy` file would discard all its samples. |

## Blocks that have no flags

Earlier releases stored none, and Python and most formats have none. The log that an earlier feed left in its record is still read. Beyond that:

- On a gateway's slice, a stretch is real unless it is all zeros. A gateway has always zeroed all of a stretch that was not real. Real zeros that an earlier release left without flags count as missing.
- If a feed was interrupted on a slice that had flags, or a source with flags began the stretch, it is missing.
- On a feed's slice, a close is refused until the user supplies them, and a fill gives zeros.

## A wrong guess

The plan said that this would also end [A123](bugs/A123-flags-that-were-fed-ahead.md). It does not, since programs read the copy, and a user can write that first.

## Cost

Inputs without flags pay one byte for each label on the wire, and eight in memory. Their stored form has not changed.
A block with a loss is copied once more at its source, and summed again by a node that sends all of it to another.
If a program has an input that could be flags, the disks are planned for the longest list in each block, which is usually one more page.
A list has at most 262,145 runs, so that a hostile one cannot take a node's memory. Later tokens of such a block have no flags.

`feed` was timed three times in turn with the build before, both unreleased `dev` builds, with two nodes on four cores of a busy machine. The large files have 131 MB. The spread hides any difference. The gateway's rate was not measured.

| file | before, s | after, s | the feed's core-seconds before | after |
|---|---|---|---|---|
| `.npy`, no flags | 0.56, 0.78, 0.67 | 0.84, 0.41, 1.08 | 0.18, 0.28, 0.19 | 0.27, 0.19, 0.46 |
| sound VDIF | 0.51, 0.73, 0.50 | 0.65, 0.62, 0.56 | 0.36, 0.49, 0.32 | 0.49, 0.38, 0.40 |
| VDIF that lacks 2% of its frames | 0.68, 0.78, 0.76 | 0.70, 0.59, 0.59 | 0.40, 0.38, 0.46 | 0.54, 0.38, 0.38 |
| VDIF of 256 kB | 0.22, 0.20, 0.24 | 0.24, 0.19, 0.21 | 0.04 each | 0.04, 0.03, 0.04 |

## An independent test

It ran for half an hour on real processes, at 0532dc5c and then at 9b409efb, and checked the stream and its flags against what was sent. Some real stretches were all zeros.

| what ran | what was seen |
|---|---|
| 107 runs of damaged VDIF files in two slices, with 637 kills of a feed. Some came with the leader's or a node's, a pause or a fill. In 35 runs, c374c22e began the feeds and was killed | Every sample and flag was exact. |
| [The runs of gateways](stated-layout.md#an-independent-test) | No stored sample lost its flag, and no missing one was called real. |
| Flags of 70 antennas, and of antennas and channels, after a kill with the leader and the loss of two disks in turn | A gateway, a fill and a close ended with exact flags. Only the second kind had flags left to copy. |
| A killed gateway of c374c22e | No sample was wrong. Its last 96 to 160 stretches of real zeros were flagged as missing, as the changelog warns. |
| `fill_after` on a slice whose flags were only ever the user's | The user's ones stand for its zeros, whether they came before or after. The manual says so, and no promise covers it. |
| A user who takes the flags from a feed, or completes its last stretch | [A131](bugs/A131-ones-that-no-source-has-checked.md) |
