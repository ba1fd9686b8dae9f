# The main program at a position

A run forgot that a guest had replaced its program. Labels, checks of sources and eviction all took "not a guest" to mean "the program": see A62 and C82 among [the bugs](bugs/README.md).
These rules were weighed, and only the last was built.

| rule | why not |
|---|---|
| Store which guests are replacements | Stored runs lack it, and so does a guest that is left alone by `remove`. |
| The oldest program with an output alive there | Old outputs end after their heir's start, because they peek. A dump at that start would have the old frequency. A best-effort guest with a long window would become the main program for a moment, and so hold its host up. |
| **A succession** | Chosen. |

The main program of an input stays so until its outputs of that input end. A guest for which they ended, as `Graph::handover` has it, takes over at its own start.
Failing that, the oldest guest that goes on takes over at their end, or else the next to begin. Retirement changes none of this. Forgetting would, so a compaction stores the takeovers that the floor has passed.
