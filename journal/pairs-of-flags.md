# Which input has the flags

## The problem

Only a gateway or a feed recorded which input has a slice's flags. `retune fill` guessed, Python's `fill` and `fill_after` did not ask, and a user's source of flags was checked only against a recorded pair with exactly its slice.
So zeros came to lie under ones in three ways ([A478](bugs/A478-a-fill-under-ones.md), [A404](bugs/A404-fill-after-under-ones.md)).

## The decision

One function, `flags_input` in [flags/mod.rs](../crates/client/src/flags/mod.rs), names the input: the one in the slice's record or in another slice's, or else `arrived` if that fits. The order, the filler and the user's source all ask it, and compare rectangles, so the two inputs may be cut differently.
A fill is one request for all its inputs. If it names another input beside the samples, the same commit writes that into the slice's record.

A 1 can also race a fill: it may lie in a frame that its source has only begun, or in a process that is paused. So the source refuses a 1 once its view shows the samples absent, and reports how far its earlier ones for them reach, and under which view.
The filler looks only when those are stored, or the source has parted, or a filler has taken its place.

## Options

None of the others was built. They lost on paper.

| option | why not |
|---|---|
| A new field of the view, written by `submit` | The program and the records already decide it. A stored run would need a migration to get the same answer. |
| Always fill the flags too | It ends a live source of flags that rightly sends zeros, and a wider slice would lose the true flags of other antennas. |
| The source commits a claim before each 1 that is ahead | Sending samples and flags in step is the usual way, and would cost a commit for each call, and stop with no controller. |
| The filler waits for all that the source has sent | Zeros that were fed far ahead wait at the limit, which only the fill can raise. |
| Pair `arrived` only if it fits just one input, as the command did | With two such inputs neither was checked. Both are now, until a record decides. |

An earlier page held that a guess from the name could stop an unattended stream for good. It can, but only where the alternative is a wrong flag.
