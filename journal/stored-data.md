# Testing that stored data outlives an upgrade

## The problem

An upgrade used to need empty folders, and so discarded acknowledged input that nobody had read. Now all that a release stored must open in every later one.
The control store, labels and memos are postcard, which writes no names. Swapping two fields of one type compiles, passes every round-trip test, and misreads old data.

## Three checks

| Check | What it catches | Time |
|---|---|---|
| Golden bytes, in `crates/protocol/tests/stored_formats.rs` | Any change to the encoding, also of variants that no small run reaches | 0.02 s |
| A run that bccd3e95 left halfway, in `tests/upgrades` | Changes of meaning: packing, snapshots, the numbering of stages, notes, recordings | 7 s for seven tests on 4 cores; two archives of 100 kB |
| A node refuses an intact memo that it cannot decode whole | A changed memo, which used to count as absent and so switched off the check for a control store that has gone back | |

The golden bytes were taken before `protocol` was reshaped, and they held through it. One variant had to be renamed in the test's JSON.

## What was left

- **Decoding golden bytes and encoding them again.** That passes when two fields are swapped. So the test builds values by name, with a different number in each field.
- **A snapshot of the schema.** With names it fails at every renaming, and without them it misses a swap.
- **etcd's own folders.** Three members take 384 MB of preallocated logs, and their format is etcd's. The archive has the keys and values.
- **A run of six frames.** It never got a snapshot, since those lie 16 frames apart. The script now waits for each thing that the archive must hold, and checks that one source's blocks are packed and another's are not.

`retune up` has no credentials, so the archives hold no jury and no label with a digest. They also hold no gateway's note. Only the golden bytes cover the first two.
