# A real sky

2027-01-04. Other samples, the user's filter, two polarisations and tracking are options of the chain's four stages and of
its one fused kernel, not new stages. So the compiler, the plans and the protocols needed no change.
All formats take their times and frequencies from one type, `Labels`.

## The problem

An observatory's engineer tried the runtime. Two polarisations, built by hand from two chains and general stages, cost
3.3 times as much for each byte, because nothing could be fused after the beamformer. Beams could not follow the sky at all.
Our target was the standard chain's rate to within 15% for each byte, with its own bits and speed unchanged.

## What we measured

`cargo run --release -p retune-stages --example chain sky` takes the contestants in turn for 25 rounds of one frame, from 16
sources, and checks every output against the reference. These are median MB/s of one thread's processor time with
AVX-512, on a machine that had 100 to 380 runnable threads for 32 cores.

| | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| the standard chain | 662 | 698 | 711 |
| a filter from a table | 663 | 700 | 713 |
| Stokes I | 670 | 699 | 733 |
| Stokes IQUV | 667 | 670 | 695 |
| tracking, with delays scattered over ±500 samples | 583 | 608 | 626 |
| `ci16` | 1,336 | 1,322 | 1,352 |
| `i16` | 1,187 | 1,222 | 1,229 |
| `i8` | 653 | 646 | 660 |
| `ci4` | 362 | 360 | 372 |
| `i4` | 350 | 355 | 351 |

The standard chain itself, before and after, alternately: 682, 711, 654 against 659, 718, 759. Its golden digests stand.

**4-bit samples miss the target by half, and must.** A byte then holds twice the samples, and all work after the
first load is the same for each sample: voltages have 8 bits whatever came in. Beamforming with 4-bit voltages would be
another chain, and no instruction here multiplies nibbles. We did not try it.

A later profile gives the bound. `retune run --threads 1` took 403 M samples through the standard chain, on an EPYC with AVX-512 whose other cores were busy.
These are seconds in the kernels, by `perf`, in three runs each:

| | in all | in the beamformer's multiplications |
|---|---|---|
| `ci8` | 1.29, 1.28, 1.25 | 0.75, 0.74, 0.75 |
| `ci4`, which is half the bytes | 1.31, 1.31, and 1.98 while disturbed | 0.74, 0.76, 0.99 |
| `ci8` with 128 beams | 0.82, 0.99, 0.87 | 0.37, 0.39, 0.37 |

The multiplications are 58% of the chain, at 550 G a second, and a byte of 4-bit samples needs twice as many. So it would cost 16% more than
a byte of the standard chain even if the filter bank, the gains and detection were free. What can be had is the standard chain's time for each
*sample*, and we have that to within 3%. There is nothing in the unpacking left to gain.

## Choices

Only the two ways of merging delayed antennas were both built. The other options were rejected on paper.

**Polarisations are antennas to the filter bank, and spectra to the beamformer.** The filter bank then reads tokens just as
they arrive. The beamformer parts the bytes with two masks and a shift as it loads a channel, and the weights are stored in the
order of antennas that results. Each weight serves twice as many rows. Weights for each polarisation would double a table of 256 MiB,
to do what gains already can.

**Real samples are pairs in a complex FFT of half the size,** untangled a pair of columns at a time while those are in the
nearest cache. A sign in the filter moves the middle of the band to channel 0. So every output has channels in one
order, and nothing downstream needs to know whether the samples were real.

**The coarse delay belongs to the spectrum, not to the stream of samples.** A separate stage that shifted samples would put a
slip into the middle of eight windows at every step. Spectra share their samples in the kernel, so the delay may step only at every
64th spectrum, and a sweep ends early where it does. The fine delay makes up the difference in each spectrum.

**Delayed antennas are merged with masks,** one load for each different delay among a vector's 16 antennas. Loads at each
antenna's own offset, half of which cross a cache line, gave 86% of the standard rate in two runs. Aligned loads, with one
shift of the result, give 87 to 88%. We expected more from that, and the difference is hardly above the noise. By counting
instructions, the rest is the rotation (two complex products for each voltage) and three sines and cosines for each antenna and spectrum.

**Rotations come from two tables of 32 phasors,** made by repeated multiplication from f64 angles. A sine for each channel
would cost more than the FFT. The error stays below 1e-5 in the tests against the defining sum.

**Polynomials are of degree five, with their own epoch,** so one version of the table lasts an hour, and a late update
costs nothing. Delay and phase share a table so that they change together.

## The hour

An hour at 39 M samples a second is too long for a test. `tests/python/test_tracking.py` therefore does two things, against
a model of the sky that is written from textbook formulas and uses no astropy. It tries one table on 13 short stretches of
the hour at the full rate, which keep 99.67 to 99.72% of the ideal power. And it runs an unbroken hour at 500 samples a
second, where only the fringes matter: 99.81 to 99.91%.

## Outputs

Filterbanks and DADA files share one writer, which differs only in the header and the order of elements, so DADA files
resume after a kill as filterbanks did. DADA is in the order that dspsr calls TFP, though we tested it only with baseband
and NumPy. SPEAD over UDP cannot keep the promise of no gaps, since nothing comes back. We offer TCP too, number every heap, and say so in the guide.
