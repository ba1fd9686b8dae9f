# A12: labels and headers had wrong frequencies, times and bandwidths

**Status.** Fixed.

**How it showed.** Channels that a `select` had reordered kept the old order's frequencies. A delayed read made times late by half
the delay. A dump of two polarisations had `NCHAN 2` and twice the bandwidth. Also, a `stack` along an axis called `channel` got
frequencies, and `stack` then `unstack` made times late.
So did `resample`: by 73 samples in `programs/resample.toml`.

**Cause.** `Labels` compared only the number of channels, and took token 0's window to begin at sample 0. The dump called every
axis after the first a channel.

**Fix.** Channels have frequencies only if every path leads back to a `channelize` through stages that are independent along
`channel`. The samples under a token are worked out stage by stage, from each read's pop, peek and delay. A dump counts all axes
in `NPOL`, except a last one called `channel`, and refuses to write a slice of that as DADA.

**Tests.** `tests/regressions/clients/test_labels.py`: the three original cases, eight shapes of program, three of channels, and
two guests.
A resampled pulse must be labelled to within half an input sample.

**Cost.** An output behind a written stage that is not `independent` along `channel` has no frequencies, so it cannot be written
as `.fil` or `.dada`, even if the stage moves nothing. Labels still do not know which token `decimate` or `split` picks from those
that it reads, nor what stages before the `channelize` do to the band. A recording whose times have changed is refused when it is
resumed, and left as it is.

**What was tried and failed.** Nothing.
