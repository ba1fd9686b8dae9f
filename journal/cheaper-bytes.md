# A cheaper byte on nodes

2027-01-04. Blocks are packed in strips of 16 antennas, and the filter bank unpacks them a page at a time. A store in memory gets
huge pages. A GB costs nodes about a tenth less with AVX-512 and a twentieth less with AVX2, where the aim was 15%.

## Where the time went

`perf` on the nodes of `retune bench scenarios/main.toml --in-memory --undisturbed --nodes 3`, on Zen 5 with AVX-512, in percent:

| | before, at 300 MB/s | with strips and huge pages, at 900 MB/s |
|---|--:|--:|
| the beamformer's products | 41 | 45 |
| unpacking and gathering samples | 7 | 4 |
| the rest of the kernels | 22 | 27 |
| sockets, checksums and the state machine | 19 | 17 |
| writing to a folder in memory | 11 | 7 |

The products take 58 to 64 ms a frame, and a loop of nothing but their instruction takes 51. So most of a node's time cannot shrink.

## What we changed

- **Huge pages for a store in memory.** Linux locks and copies such a file page by page. The store asks for huge pages as it reserves
  its space. A write then takes 0.065 core-s a GB, against 0.16. Copying into a mapping took 0.05, but the file would count as the
  node's memory, and a full folder would be a signal and not an error. Disks gain nothing, since they are written with direct I/O.
- **Strips.** A page holds 2,048 samples of at most 16 antennas, so a group unpacks only its own, within the core's cache. A task no
  longer holds a plain copy of its frame, which saves 64 MiB and two trips through memory. A source pays 0.07 core-s a GB for the
  transposition in a loop of its own, and up to 0.3 in the runs below.
- **The start of a block is served as it is.** A body may be cut after any run of pages, so the look-ahead is no longer unpacked
  on the thread that answers peers, and travels packed.
- **Our own loop unpacks,** with the widest vectors: 2.1 ms a frame against the library's 3.5.
- **Prefetches,** below.

Each trial drew its variant anew for every group of antennas or tile of channels, which shows 0.3 ms a frame even on a crowded machine:

| change | ms a frame | kept |
|---|--:|---|
| the FFT steps its prefetch once for four spectra | -0.8 | yes |
| drawing the next tile's voltages near before they are loaded | -1.0 | yes |
| ending the prefetch of weights sooner | -0.7, but nothing beside the last | no |
| drawing the next gains, or the filter's writes, near | within 0.3 | no |
| drawing the next column near | +1.3 | no |
| not drawing the filter's reads near | +2.1 | no |

## The result

Core-seconds a GB on three nodes, with old and new running at once on different cores, before the last change to the pool. Other processes
took 52 to 73% of those cores, and two of the old runs repeated 9 and 12% of their work, so single figures say little.

| kernels, scenario | before | after | medians |
|---|---|---|--:|
| AVX-512, `main` | 2.58, 2.90, 2.37 | 2.28, 1.92, 2.31 | -12% |
| AVX-512, `main-sky` | 2.66, 2.80, 3.08 | 2.74, 2.65, 2.57 | -5% |
| AVX2, `main` | 5.53, 5.61, 5.65 | 4.72, 5.67, 5.29 | -6% |
| AVX2, `main-sky` | 7.50, 5.83, 5.17 | 5.82, 5.81, 5.30 | 0 |

**Wrong guess:** we expected strips alone to save 6%. On one core, with memory to itself, they save 0 to 5% of a task. Unpacking
is cheap once it uses wide vectors, and the pages' prefetches are not free.

## Left

A later profile of `main-sky.toml` with the AVX2 kernels put about 84% of a node's time in the chain's kernels, 4% in unpacking, 4% in copies into and out of Linux, and under 1% in checksums.
So 15% would take nearly all that is not arithmetic. On the EPYC a GB of it takes 7.13 core-seconds undisturbed, against 6.40 for `main.toml`.

With full-range weights the fourth product costs about 17 ms a frame. By a count of instructions, Winograd's pairing in 16 bits would save
a third of that on AMD Zen, whose additions have ports of their own, and would lose on Intel. With AVX2 three quarters of a task is products.
