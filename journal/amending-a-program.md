# Adding stages to a running program

2027-01-05. A guest is a whole program whose inputs read streams of the running one, and whose own tokens count from zero.
It is appended to a graph that only grows, and joins by an ordinary switch. A removal limits the firings of some stages, and needs no switch.

## The problem

A guest's pipeline needed a restart of the array. It should start at a stated position and end at another, with no gap in the other outputs.

## Options

They were weighed on paper, and only the last was built.

| | against it |
|---|---|
| A second run that shares the first one's input | the run is in every name, label and section of the view, and the guest would compute the filter bank again |
| A separate graph for each plan | the same stream would have different numbers under two plans, so state could not cross the cut by name |
| Submit the whole program again, and compare the two | the guest needs the host's text and settings. And its stages would begin at some firing other than zero, which state, delays, folds, the executor and the reference would all have to allow for |
| **Append a second program, which reads the first through taps** | each tap copies its stream once |

A *tap* is a stage that copies a stream from some token on. Everything behind it begins at firing zero, as in any program, so
no stage, kernel or fold had to change. It also gives the guest a meaning that can be checked without any of this code: the
reference, run on the guest alone.

## How it stays exact

- **Names keep their meaning,** since nothing is renumbered. Each plan keeps the graph that it was made for, and takes only the ends of stages from later ones.
- **The carry up to an amendment's position does not change.** So the old plan can hand over at any cut up to the guest's start, and the snapshot at the floor stays valid.
  The guest and its plan are committed together. If the stream has passed the start by then, both are dropped.
- **Snapshots beyond an amendment are renamed.** A removal may lie under a snapshot that is half stored, and its blocks are numbered by their place in the carry.
  So their keys have the number of the last amendment before them.
- **A guest that is only proposed never runs,** and kernels are cached by the guest's random number. One that is dropped leaves its stage numbers to the next.
- **A plan never takes over from a later one that has more stages,** though otherwise a plan in the middle of the log may retire first.

A removal is like the end of an input: stages stop firing, in every plan, once the view says so. That is why a guest's fault
can be cured by the controller alone. It removes the outputs that depend on the stage, just before the firing, and the task
that failed is then a different task. Dead stages would still keep the host's kernels from fusing, so a later switch retires them.

## What failed

The simulator found three mistakes in its first 250 seeds, and none gave a wrong token.

- The controller looked up a proposed plan's streams in the committed graph.
- Tokens that need only initial tokens were delivered before the guest's start, so that the next ones looked like a stall.
- A guest whose start lay beyond the end of the input had such tokens too, and its reader waited for them for ever.
  A reader now waits for the start before it asks for them, and a guest that is never reached has none.

## Figures

`bench/guests.py 800 12`: the standard chain at full size and 800 MB/s, on twelve one-core nodes of one machine, which gave the run 18 cores while its others were busy.
One run. The stall is the longest wait for an output of the host, less the usual 84 ms between two. The cost is the processor time of all nodes.

| | Seconds until it had taken effect | The host's stall | Core-seconds for a GB |
|---|---|---|---|
| the host alone | | 35 ms | 2.11 |
| `programs/bursts.toml` is added, which forms beams of its own from the voltages | 2.4 | 115 ms | 4.02 |
| it is removed | 2.6 | 56 ms | 2.08 |
| a guest is added that reads the host's beams | 2.2 | 27 ms | 2.01 |
| it is removed | 3.1 | 17 ms | 1.93 |

Both guests were fused with the host as far as they keep no state, as none has been since [E16](bugs/E16-guest-that-never-passes-its-trial.md). So the voltages crossed no link a second time. What a guest computes is paid for in full, and the host's
cost comes back when it has gone.

## Not done

- A guest that hangs holds up the floor, and the guests that came after it, until it is discarded.
- A guest's inputs have the full range of their type, where the host may know tighter bounds. The bits are the same, but `detect` may then sum in wider words.
- A loop in a guest is never cut across pieces, since the proof of its slack counts from position zero.
- Retired guests stay in the view, so a run has room for only about a hundred. [They are now forgotten](replacing-and-forgetting.md).
