# The schedule

2027-01-10. One program runs all night. A scan is only versions of two tables, each committed with a label, and a file gets a token only where the cluster's history has that scan's labels.

## The problem

Each scan needed arithmetic from UTC to samples, new tables, a new name and four new readers. Visibilities needed an exporter, and `calibrate` handled one polarisation.
A script that does all this has a harder problem: it can die. The beams then stay on the last source, its delays run out, and whatever reads the output goes on writing that source's name.

## What a scan is

The options were weighed on paper. Only the last was built.

| | against it |
|---|---|
| A `replace` for each scan, with the source in its parameters | A replacement has no end of its own. Ending it takes a second commit, and a scheduler that dies between the two leaves a file that grows under the wrong name. Delays that run out within a scan go unseen. Each scan is a switch, and costs [a fifth more processor time](replacing-and-forgetting.md#figures). |
| A schedule in the controller | It would not die alone, but it needs the sky in Rust, a new stored type, and a place in the simulator. |
| An expiry in the table `delays` | The outputs would have to say so, which changes a released stage's bits. |
| Tables, and a log of its own that says what was set | The log and the cluster can disagree after a crash, or when somebody else sets a table. |
| **Tables, and the cluster's history as the only witness** | Every output is part of the program all night. One process records them all. |

A version's `origin` was free text for people. It now reads `scan NAME (DIGEST) until POSITION`, and is committed with the version. Before the horizon the history is final, so the scheduler decides there, and nowhere else, which stretches
belong to a scan. It saves that decision before a recorder may act on it. No timeout takes part: a scheduler that is late gives a shorter file, and never a wrong one.
Comparing the tables' hashes would have needed no label, but an update of the Earth's orientation between two starts changes them.

Setting tables is a reconciliation with no memory: find the first position at which the history is not what the schedule needs, and set it there. That one rule covers a restart, a late start, an edit, and an operator's `set`.
A version cannot be withdrawn, so the leftovers of an edit are overwritten where they stand.

Recorders are those of `retune read`, in the scheduler's process, with one addition: they stop at a token and can go on. Child processes would have outlived a killed scheduler, and kept its files locked.
Output between scans is confirmed without being read.

## Calibration

| | against it |
|---|---|
| `retune.calibrate`, with its best-effort guest | It measures only while the scheduler lives and the nodes have time to spare. |
| The visibilities after `correct`, and a correction to the gains in force | A feed whose gain is 0 can never be measured again. |
| The same, with gains of 1 during the scan | A crash can leave the ones in force, and the scan's own beams are spoilt. |
| **A correlator before `correct`** | The chain is no longer one fused kernel, and the UVH5 writer has to apply the gains. |

The solution comes from even integrations, and is judged on odd ones against the gains in force. On the data that it was fitted to, a solution always wins, even one that points at a passing transmitter.

## UVH5

HDF5 can be left unreadable by a kill, so the sums go to `.npy` files, which already resume, and are converted when the scan is over. That writes them twice.
The weights are exact: spectra with any lost sample are zeroed before the correlator, and a second correlator of the flags counts the rest.

The writer uses h5py, so pyuvdata is an independent check. Its w agrees to 10⁻¹¹ m. Its u and v differed by up to 3.4 cm in 800 m, which I first took for my own mistake.
pyuvdata takes the angle of north at one end of an arc of one degree, and the meridians' convergence over half of that explains the 9 arcseconds.

## Figures

All are of the development build, on two cores of a busy machine.

`retune run --threads 1` of night.toml on 1.07 GB of noise, with 64 antennas, 1,024 channels, 4 beams and `correlate=1024`, three times in turn:

| outputs | core-seconds |
|---|---|
| all five | 12.2, 11.6, 11.1 |
| without `visibilities` and `counts` | 5.2, 5.0, 4.3 |
| only `beams` and `real` | 2.9, 2.9, 2.6 |

No kernel stands out in the first row's profile. A guest for just those scans that need the correlator would save that time in the others, and was not tried.

With 512 antennas and 256 beams, `--check` of 200 scans took 7.3 s, a table of delays 0.02 s, and one of weights 11 s. No cluster has run a night of that size.

The test of the manual's night takes 74 core-seconds. Twice, a night of 24 scans with every format and six calibrations had its scheduler killed at random, 14 and 15 times. Every file was whole, and began and ended at its scan's times.

## What went wrong

- The check that no token mixes two scans compared the outputs' times exactly, and refused night.toml's own visibilities. Their flags reach to the end of a stretch, so they are up to half a spectrum later.
- Stretches are decided up to the horizon, which runs ahead of the samples. So a scan that a closed stream had cut short was reported as complete. Each recorder now notes where its output ended.
- A restarted scheduler refused a file with a mistake that the running one had only logged. A crash after a bad edit would have cost the rest of the night.

## Tried from the manual alone

Somebody who had not written the scheduler followed [the guide](../docs/night.md) with a release build of 185a0c16, and found nothing wrong.
During that night a scan was shortened, and an active gateway, the scheduler and a node were killed. The scheduler was away for 6 s. All four scans were complete at their new times, and the guide's script opened their files and found the line in its channel.
Twelve mistakes in the two files were each refused with their cause. A file with a byte-order mark and CRLF, and times with an offset or with no zone, gave the same scans.
