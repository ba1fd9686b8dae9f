# The burst search

The whole array makes 152,588 beam-spectra a second, and each is to be searched over 1,024 trials. Written stages did 11 to 17
thousand on a core, and the planner dealt their `dedisperse` by time, although each firing reads 256 MiB. The goal was two cores.

## Partial sums are not kept

A yardstick in C++ keeps each row's last partial sums between blocks, which is 0.6 MB for each beam. That was the plan here too, and was
rejected on paper. `lag` is a live table, and sums made under the old one are wrong under the new one. They would also be a second
kind of state, with a size that depends on a table's contents.

Computing a block afresh seemed to cost five times as much, since it reads 1,310 spectra to make 256. That guess was wrong. A row, which is
one range of channels along one sweep, serves only a run of neighbouring trials, and those need it at nearly the same times. The rows of one range
are together at most `trials` values longer than their blocks. Counted so, there are about 1.5 times the additions, and 3 times the corner turn.
So the kernel has no state, and the history is the whitened spectra, which `whiten` carries as any stage with state does.

## Speed

`cargo run --release -p retune-stages --example burst` gives processor time on one core, from memory to memory. These are thousands of
beam-spectra a second on a heavily shared AMD EPYC, each the median of five rounds of one run. The yardstick ran ten minutes earlier.

| | `whiten` | `dedisperse` with `boxcar` | all three | cores for the array |
|---|--:|--:|--:|--:|
| AVX-512 | 1,226 | 399 | 301 | 0.51 |
| AVX2 | 918 | 275 | 211 | 0.72 |
| portable | 603 | 98 | 84 | 1.81 |
| the yardstick, AVX-512 | 1,676 | 427 | 340 | 0.45 |

Only this design was built, so its parts have no figures of their own.

These leave out the runtime's copies, which were not timed. `whiten` needs a whole block, because the first uses its own mean. So `whiten:held`
collects 256 tokens of 1 MiB, in chunks of 16 frames, and a unit of one frame copies the unfinished chunk. By count that is 8 MiB for each token,
or 5 GB/s. Each block then gathers its powers, and moves its history in and out, which is 2 GB/s more. Longer units or smaller chunks would cut the first.

## Keeping the stages together

The sums between `dedisperse` and `boxcar` are 512 KiB a token, and should never reach memory. Four rules stood in the way. A long read gets a `:held`
stage before it. The planner does not fuse across a long read. Nothing joins a held stage but its reader. A kernel's chain ends at a delay.

One option was to rewrite the two into one stage. A new `lag` would then hold from a block's start, where the stages as written change at a
spectrum, so a cluster would differ from the reference. Another was to drop `:held` after every stage with state, but that changes the snapshots of stored runs.

So an op can say that it `belongs_with` its reader, and all four rules give way to that. A block in which `lag` changes falls back to two kernels, as any chain does.

## A mean of zero

By the yardstick's definition a power counts as at most twice the mean, so a mean of zero stays zero for ever. One block of filled zeros would pin
every channel at 31 for the rest of the run. Such a channel now starts afresh, as in the first block. The bits differ only after a division by zero or an overflow.

## Candidates

Hits are linked if their sweeps cross. A fixed radius in trial was rejected, since a bright burst scores in every trial. The noise comes from the radiometer
equation. A median of the scores would follow the mask, but it is too low while the first sweeps reach into the initial zeros, and a bright burst raises it in a small array.

On arrays of 8 and 16 antennas, eight bursts with amplitudes from 1 to 20 gave eight candidates, each within 1% of its dispersion measure.
One that clipped at 31 in several overlapping beams was put one beam off. Clipping hides which beam is brightest.

A first version asked for a `--keep` of one sweep. But that counts from the newest sample, and a cluster stays open for a second sweep. It also
never confirmed an open cluster's scores, so on disks that hold less than a sweep it would have waited for ever.

The dashboard runs the same finder on a viewer of the scores. That needs no message and no stored list, but a page shows only what passes while it is open.
Dumps are off unless a folder is named, since the longest sweep of the whole array is 70 GB.

## Outages

After an outage, `whiten` divides by a mean that is too low, and every trial scores. A small array with one burst and five outages gave 19 candidates.
The stage's arithmetic is part of its interface, and the scores carry no flags, so the finder had to tell from the scores alone. Such an excess gives trial 0 as much as any other, in every beam.
Where most beams show that, a hit now counts only by what it has over trial 0. The same input gives one candidate, the burst.

This costs sensitivity for some blocks. A burst of over 10 standard deviations was missed 600 spectra after an outage of 100, and found 1,100 spectra after one.

A killed trigger left the drafts of its dumps behind. They are now opened with `O_TMPFILE`, and get a name when they are whole.

## Bright bursts in a small array

In an independent test, two of three bright bursts gave a second candidate two beams away, with 53 to 55% of the score. A far beam's hit joins a burst only at 50% or less. Fainter bursts gave one candidate each.
It shows with `antennas=6 channels=64 beams=8 integrate=16 trials=160` and `--sky 93 --burst at=1100000,dm=1.1,direction=-0.5,amplitude=2.5`.
We did not move the ratio to fit that input. A rule that knows the width of the beams would be sounder.
