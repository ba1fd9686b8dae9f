# Layouts, and readers of telescopes' files

## The problem

The gateway took one kind of heap: whole antennas, in the order of time. MeerKAT's digitisers send each polarisation apart, its F-engines send channel-major heaps, and VLBI stations send VDIF.
Every earlier patch to the gateway's rules of time had bred a wrong answer, so those had to stay as they were.

## The design

The state machine already treated each *lane* as a row of bytes. A lane is now any rectangle of the token, and keeps its bytes as they came. A channel-major heap fits that as long as a stretch is whole heaps,
since only whole stretches are used. So only `Tiling::assemble` and the merge of salvage know the order. An antenna with several lanes votes with its last packet, as the controller already did between gateways.

These lost on paper, and were not built:

- **Reordering each packet as it comes.** That puts the transposition on the thread that must not fall behind, and turns one run of arrived bytes into hundreds.
- **One flag for several heaps.** The loss of one would zero the others.
- **Defaults for an F-engine's heap and step.** 32 channels of 128 spectra have the size of 16 of 256, so a wrong default would be misread and not refused.
- **Taking VDIF's station from the first packet.** A packet's place would depend on another packet.

## Wrong guesses

- Some writers of VDIF's EDV 1 are said to put the sample rate where others put half of it, so the gateway first took both. A test then had a frame stored under a program whose rate was half the true one. Only baseband's reading is left there.
- GUPPI's overlaps were first taken from the later block. In baseband's PUPPI sample the two copies differ, and 4.8% of the values disagreed with baseband, which keeps the earlier.

## Measured

These come from `bench/layouts.py`, with the *development* build, on a machine whose load was about four times its cores. They compare the rows with each other, and are too high for a release.

A gateway's core-seconds for each GB of tokens, with the kernel's, over 6 s. Each figure is one run.

| layout | 32 antennas, 100 MB/s | 2 antennas, 20 MB/s |
|---|--:|--:|
| plain, before layouts | 3.1, 3.2 | |
| plain | 2.9, 3.4 | 11.8 |
| MeerKAT digitiser | 3.0 | 10.9 |
| MeerKAT F-engine | 3.3 | 8.4 |
| VDIF, 8 bits | 3.2 | 10.2 |
| VDIF, 2 bits | 3.0 | 7.7 |

A command's core-seconds for 256 MiB of tokens, as the range of three runs. With 1 MiB, every format took 0.01 to 0.02 in `run`, and 0.02 to 0.05 in `feed`.

| file | `run` | `feed` |
|---|--:|--:|
| `.npy`, which is only copied | 0.05 to 0.09 | 0.26 to 0.30 |
| VDIF, 8 bits | 0.21 to 0.27 | 0.50 to 0.63 |
| VDIF, 2 bits | 0.19 to 0.21 | 0.34 to 0.45 |
| GUPPI RAW | 0.21 to 0.33 | 0.46 to 0.61 |
| GUPPI RAW, `SIMPLE` | 0.13 to 0.19 | 0.41 to 0.51 |
| filterbank | 0.11 to 0.21 | 0.42 to 0.57 |

A filterbank is only copied too, so its distance from `.npy` is probably the noise. The gains of the vector transposes in `crates/strided` were not measured by themselves, and neither were the highest rates without loss.
