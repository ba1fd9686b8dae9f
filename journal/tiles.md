# All cores share the most urgent task

2027-01-04. A node's cores are a semaphore that serves the most urgent task first. A task gives its core up at any poll, and
keeps its place on its own stack. Its kernel shares groups of antennas, and then tiles of 16 channels, among the free cores.

## The problem

A frame got one core however many the node had, so four cores gave four times the rate and the same delay. A short task that
output waited for could not pass a long one either. An extra thread of higher priority worked round that, for one task at a time.

## Options

| | for | against |
|---|---|---|
| **a thread for each task, and permits for cores** (built) | whatever polls can be passed, written stages too, and goes on later on any core | helpers are started anew for each phase |
| tasks as state machines that return after each tile | a fixed set of threads | every kernel and the schedule must be rewritten |
| the urgent task runs inside the poll of the other | no more threads | the passed task is stuck beneath it, even when other cores are free |

The last two were thought through and not built. The rules that came with the first:

- **Kernels with short tiles are shared along time.** A task without state is cut into portions, if the history that they repeat adds
  under 5%. A task with state, and no kernel that shares, keeps to one core, and others run beside it.
- **A task does not begin while more urgent ones can use every core.** Otherwise it slips into the gap between two phases, and takes
  64 MiB for voltages. So a node holds one task's buffers, one more set for each task that was passed, and 1 MiB for each helper.
  The compiler still counts one set. Letting a second task fill the gaps gained nothing that we could measure.
- **A task that builds a kernel, or waits for one, gives its core up,** and an abandoned one unwinds without a core.
  Builds for coming plans keep their thread of low priority, which gets a sixth of a busy core ([unless others starve it](bugs/G12-orders-on-starved-cores.md)).
- **Helpers move to processors of their own.** A trace showed three new threads on one processor for a whole phase. With the move,
  a frame on four crowded cores took 31 to 37 ms by the clock, against 39 to 45 (medians of 15, six runs of each in turn).

## Figures

On a Zen 5 machine whose load was 40 to 105 on 32 cores, so times by the clock are poor.

Sharing a standard frame among four cores costs about 6% more processor time than running four side by side (0 to 10% in 18 runs). The aim was 3%.
The rise is in the filter bank, and we put it down to each core starting with cold buffers. A task's processor time is 87 to 100 ms.

`retune bench scenarios/main-wide.toml --in-memory --rate 1.5GB/s --warm-up 5 --hold 20`, while other processes took 73 to 85% of
the cluster's cores. "One core" is the same build with `MAX_WIDTH` set to 1. Every output that was checked was right.

| | median delay, ms | p99, ms | core-s a GB |
|---|---|---|---|
| one core for each task | 264, 248, 295 | 568, 659, 905 | 2.21, 2.23, 2.19 |
| shared | 216, **440**, 144 | 500, **3,487**, 331 | 2.60, 2.61, 2.50 |

The bad run refused 844 MB, with acknowledgements up to 2.8 s late. We did not find its cause. Part of the higher cost is probes: on a
crowded machine every node looks slow, and one that shares its tasks is idle more often. A profile showed them, but we have no figure without them.
The target, a median of 0.15 s at 0.6 of the undisturbed rate, has yet to be measured on a quiet machine.
