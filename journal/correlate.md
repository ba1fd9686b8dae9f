# The correlator and calibration

Beams need gains, and gains need visibilities. The written stage of `programs/correlator.toml` did about 0.4 G complex
multiply-adds a second on a core. A yardstick in C++, for exactly 512 antennas and AVX-512 VNNI, did over 60 G.

All figures are processor time on one core of a busy AMD EPYC, in the development profile (`opt-level = 2`, with overflow
checks). No release build was timed.

## The kernel

It has the yardstick's design: a corner turn that gives each antenna a lane, then tiles of 4 antennas against 2 vectors.
Unlike the yardstick it takes any size, scattered input and any vector width. It stores straight to the output after a
prefetch, where the yardstick collects strips and streams them, because a running total must be read as well.
Only this design was built.

`cargo run -p retune-stages --example correlate -- ANTENNAS 1024 256` goes from memory to memory. In G complex multiply-adds a second:

| antennas | AVX-512 | AVX-VNNI | AVX2 | portable | input with AVX-512 |
|--:|--:|--:|--:|--:|--:|
| 512 | 53.3 | 26.3 | 14.1 | 7.0 | 0.42 GB/s |
| 64 | 25.1 | 14.2 | 9.7 | 3.7 | 1.5 GB/s |
| 17 | 6.6 | 5.2 | 3.8 | 1.7 | 1.5 GB/s |
| 4 | 2.6 | 2.2 | 1.8 | 0.7 | 2.1 GB/s |

Timed in turn on one core, kernel against yardstick: 53.3 and 63.6 (84%); and beside a compiler 40.0 and 34.6, then 54.3 and 58.4.
The goal was 70%. With few antennas the rate of input is nearly constant, which suggests that the corner turn is the limit there.

## Spectra that `every` skips

The obvious design was an ordinary fold whose skipped parts add nothing. It was rejected on paper. Each skipped frame would
still be channelised and sent, and at 512 antennas would copy a total of 1 GB and write 1 GB of zeros, for 64 MiB of input.

So `Parts` can leave out the end of each window. The window's very last token remains a part. Without it, an input that
ended among skipped spectra would give one output more than the stage as written. A task with no firing passes its total on uncopied.

A wrong guess: that not asking for the spectra was enough. A local run started every task whether or not anything wanted
its result, so a filter bank before the correlator still took 2.1 s for 1 GiB with `integrate = 1`. It now drops those tasks,
and takes 0.4 s. On a cluster work is done only on request: three nodes with a filter bank of 512 taps took 8.3 s in all with
`integrate = every = 28000`, and 0.62 s with `integrate = 64`, the same as with 4 taps.

The stages before the correlator are spared only whole frames. Those figures are for 55 frames to a firing. With the default
frame, of which that firing covers about two, `integrate = 64` saved only about a quarter.

## Plans

The planner needed no change. A frame's partial sum is used only if it is smaller than the frame's spectra, so at 512
antennas there is only `correlate:total`, which is split by channel. With `integrate = every = 64` nothing is rewritten,
and whole firings are dealt by time, each giving 1 GB.

## What is still slow

A long firing of the whole array is far below the kernel's speed. Through `Program.run` on one thread, beside a compiler:

| 512 antennas, 1 GiB of input | spectra in a frame | seconds | G a second |
|---|--:|--:|--:|
| 64 channels, all 16,384 spectra | 1,024 | 3.8, 4.7 | 29 to 37 |
| 64 channels, 256 of 16,384 | | 0.16, 0.18 | |
| 64 channels, 1 of 16,384 | | 0.18, 0.20 | |
| 1,024 channels, all 1,024 spectra | 64 | 9.5, 19.0 | 7 to 14 |
| 1,024 channels, 64 of 1,024 | | 2.4, 2.8 | |

For each frame of 64 spectra the task copies the total in, adds to it, and pushes a token of zeros, as every fold's total
does. Those are three passes over 1 GB, and the likely cause, though no profile was taken. With no compiler running it took 9.3 and 16.7 s.
Longer units spread the copy, and longer tiles the addition. The cure is a total that
pushes nothing until it is complete, and state that is updated in place. Both change how all folds run.

## Calibration

The guest has its own filter bank. Tapping the host's `channelize` would break up its fused kernel, and tapping `correct`
would make the answer depend on the gains in force. The solver replaces the matrix's diagonal in each round of power
iteration, since receiver noise there would bias the amplitudes. In `tests/python/test_calibration.py`, with 24 antennas and
4,096 spectra, the running beam reached 99.3% to 99.7% of its ideal power over the noise, across 16 channels.

## Later: writing the voltages by vectors

`correlate` is not fused with the filter bank, which wrote `correct`'s tokens a byte at a time. With 64 antennas that was 22% of a profile of `retune run`. It now uses the filter bank's transposition.
The whole run took 2.48 core-seconds a GB in one run before, and 2.03 to 2.32 in three after. The host's load differed between them, so the gain is not established.
