# The main program at a position

The main program labels the samples, sources are checked against it, and input is kept when it fails. At first a run forgot that a guest had replaced its program: see A62 and C82 among [the bugs](bugs/README.md).

## Inferring it failed

| rule | what came of it |
|---|---|
| Store which guests are replacements | Not built. Stored runs lack it, and so does a guest that is left alone by `remove`. |
| The oldest program with an output alive there | Not built. Old outputs end after their heir's start, because they peek. A dump at that start would have the old frequency. A best-effort guest with a long window would become the main program for a moment, and so hold its host up. |
| A succession, worked out from where outputs begin and end | Released in c374c22e. B87, C117 and A116 each added a rule, and left or bred A117, A119, C118 and C125. |

The last of these could not have been mended. These commands are all that a run sees of two different situations:

```
add first --at 0;  add second --at 7680;  remove out --at 8192;  `first` fails at 2000
```

If `first` is a side guest and `second` the next scan, the input must be freed (C125). If `first` is the next scan and `second` a monitor, it must be kept (B87).

## It is stated

Each input has a list of *terms*: a guest, and where it takes over. The leader edits the list in the commit of the `add`, `replace` or `remove` that causes the change, and refuses a `remove` that leaves the choice open. Faults write nothing.
Input is kept where an output fails before the end of a scan for which its program answers, and has no mend. That no longer depends on subscriptions, on the order of the log or on other guests' ages.

| choice | why |
|---|---|
| The list is one value beside the log, and not an amendment for each term. | A replacement cancels later terms, and a removal takes some back. A log would have needed entries that undo others, and a compaction would have had to replay them. It is encoded as a last entry, `Amendment::Main`, as the fence is, so no stored form changed and no revision is used up. |
| A mend is recorded even if it gets no term. | The first design gave the mend of one output no entry. Its own fault would then have freed the input, which `test_a_sound_output_of_the_failed_scan_frees_nothing_when_the_mend_fails_too` forbids. |
| A forgotten guest leaves a nameless term. | Without it, the term before would grow to cover the forgotten scans. The old rule guessed at that from gaps in the numbers of stages. |
| A guest that has just failed still counts when `remove` looks for the only one. | Otherwise the monitor of the twins above would be chosen, if the fault came just before the `remove`. |
| A lone best-effort guest is not the default. | It would label the input and hold the host up for good, only because the next scan was added a moment later. |

## Stored runs

The first leader of this release applies the old rule once, in [stored_succession.rs](../crates/protocol/src/controller/stored_succession.rs), and stores the result. Two things cannot be said with plain terms.
A guest that the old rule let stand in at a fault gets a term that a mend displaces. Where the old rule kept input that the new one would not, as in C125, or the reverse, its verdict is stored for that output.
[test_stored_heirs.py](../tests/upgrades/test_stored_heirs.py) compares labels and kept input with what c374c22e itself said of four runs.

So the old rule is still in the tree, in that file and in `inference.rs`, but nothing else calls it.
