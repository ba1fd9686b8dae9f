# A12: labels and headers had wrong frequencies, times and bandwidths

**Status.** Fixed.

**How it showed.** Found by the review of a789985, in its part on the clients.
Channels that a `select` had reordered kept the old order's frequencies. A delayed read made times late by half
the delay. A dump of two polarisations had `NCHAN 2` and twice the bandwidth. Also, a `stack` along an axis called `channel` got
frequencies, and `stack` then `unstack` made times late.
So did `resample`: by 73 samples in `programs/resample.toml`.

**Cause.** `Labels` compared only the number of channels, and took token 0's window to begin at sample 0. The dump called every
axis after the first a channel.

**Fix.** Channels have frequencies only if every path leads back to a `channelize` through stages that are independent along
`channel`. The samples under a token are worked out stage by stage, from each read's pop, peek and delay. A dump counts all axes
in `NPOL`, except a last one called `channel`, and refuses to write a slice of that as DADA.

**Tests.** `tests/formats/test_labels.py`: the three original cases, eight shapes of program, three of channels, and
two guests.
A resampled pulse must be labelled to within half an input sample.

**Cost.** An output behind a written stage that is not `independent` along `channel` has no frequencies, so it cannot be written
as `.fil` or `.dada`, even if the stage moves nothing. So has one with `multiply` or a written stage
before its `channelize`, even if that only blanks samples. A recording whose times have changed is refused when it is
resumed, and left as it is.

**What was tried and failed.** Nothing.

**Attacks.** Three holes were found, and are mended.
- Labels did not know which tokens a stage uses of those that it reads. With samples whose values are their own times, `decimate` by
  5,000 was labelled 2,482 samples late, `split` by 1.5, a `fir` shorter than its step by 6.5, and `resample` by up to 0.4. These
  stages now say what each write is made from (`Lineage`), and ten such programs must be right to a hundredth of a sample.
- A `conjugate`, `multiply` or `real` before the `channelize` moves the band, but its channels kept the input's frequencies. They now
  have none, unless every earlier stage is of a kind that cannot move it.
- A `split` in time, a `scale` of one way by -1 and a `join` shift the band by half, and still kept its frequencies. `split` and `join`
  now keep them only along an axis.

A stage that reads streams of different times has no one true time, so there the rule of `docs/formats.md` is a convention. So it is for
a written stage, or a `select` from a `stack`, which count as made from all that they read.

A program could also shift the band with stages that kept frequencies: `decimate` by two, `resample` back with a single tap, and `subtract` the original. A higher rate makes
images of the band, so `repeat` now keeps no frequencies, and `resample` only if `up` is 1 or it has its usual low-pass. Two new cases of `test_labels.py` failed without that.
Labels still do not describe what a lower rate folds into the band, nor coefficients that are replaced during a run.
