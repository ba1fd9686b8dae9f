# One stage finds bursts

## The problem

`whiten` lags the level, and `boxcar` keeps one score of each trial. The trigger then guessed what those two had destroyed, and each fix added a rule: see [its history](candidates.md).
Five bugs were left: [B74](bugs/B74-bursts-in-an-excess-are-missed.md), [B80](bugs/B80-a-kill-on-full-disks.md), [B88](bugs/B88-a-wide-burst-is-charged-for-itself.md), [A97](bugs/A97-false-candidates.md) and [A98](bugs/A98-dead-channels-lower-snr.md).

## The design

The stage `bursts` sees the powers, and explains each excess once, by the model that explains most of it. [The manual](../docs/bursts.md#the-stage) has the steps.
A prototype in NumPy missed 21 of 2,367 fresh bursts, where the old trigger missed 364. A drifting ripple gave it two false candidates.

- **The window is state,** and not a long peek. So a mask holds from its own position, and small disks need not keep the input of a whole window.
- **A token repeats the window before.** Its candidates are a function of that token alone, so the checkpoint went. Two things went with it: a restart forgets that a dump was lost, and it can repeat a candidate on full disks too.
- **Old programs do not get the stage.** That would change their graphs, and so their stored runs. The trigger prints the lines to change.
- **The noise is measured.** So the graph no longer tracks what each stage does to noise.

## Results

The method was developed on seeds 1 to 30 of [the skies](../tests/kit/burst_skies.py), and then run on 90210 and 90211, with 1 and 4 beams. Cells are misses and false candidates.

| skies | bursts | c374c22e | `bursts` |
|---|--:|--:|--:|
| Faint and wide, in clean noise or in trains | 320 | 44, 0 | 1, 0 |
| The same beside steps, outages and pulses | 240 | 74, 0 | 1, 0 |
| Bright, in clean noise or in trains | 303 | 23, 0 | 2, 0 |
| The same beside steps and outages | 230 | 85, 3 | 3, 0 |
| Scattered, half of the band, very wide, dead channels, a pulsar | 640 | 21, 0 | 0, 0 |
| In ripples, wandering gains, spikes and trains of pulses | 480 | 36, 61 | 0, 0 |
| Disturbances alone | 0 | 0, 70 | 0, 1 |

## Drifts

A drift is a third model: a straight line for each channel, in stretches of 64 to 512 spectra. The question was when it wins, since it explains a part of everything.

| it must explain more than | what happened |
|---|---|
| the best change | No ripple gave a candidate. But it took steps for drifts, and 16 of 80 faint bursts beside a step were missed. A long change explains up to twice its squared significance. |
| twice that | 2 of 120 such bursts were missed, and the edges that a drift left gave a false candidate. |
| three times that (chosen) | None of the 120 was missed. |
| a sweep of 96 spectra or more | Lines fit a Gaussian better than a boxcar does. One with a deviation of 40 spectra was missed even at an `snr` of 300, and a boxcar of 200 gave a candidate at each end. |
| 256 / width times a sweep, and at most 8 times (chosen) | Both gave one candidate. 30 skies of ripples, which have 882,000 spectra, gave one false candidate. |

Whether levels drift is decided anew in each round. Otherwise a train of bright bursts could leave lines behind that absorb a faint one.

## Other things that failed

- A spike in the lowest channel, just after the stream began, was a sweep of which only that channel lay in the window. Now a channel that explains as much as the winner is left out alone.
- The wings of a bright smooth burst got levels of their own, which halved its `snr`. The margin that is left out now grows with the significance.
- One round for each pulse of a train took 3.4 s for a window of 1,024 channels and trials with 128 pulses. Taking a train's pulses in one round, each against the short sweeps through it, took 0.19 s.
- One round for each spike took 55 ms for a window of 64 channels. Taking all spikes that beat every sweep in one round took 26 ms.
- A count of operations had put the whole array at 4 cores. It takes several times that: see [the manual](../docs/bursts.md#the-stage). The tree runs in `f32`, for the variances too, and its planes do not fit the cache. No kernel has been written yet.

## What no design can tell apart

- A burst whose sweep is much shorter than its width is an undispersed pulse, to within the noise. Only the other beams can tell it from interference. It is kept in the events, as kind 2.
- A ripple whose crests follow the dispersion law is a train of wide smooth bursts. The one false candidate among the ripples had the greatest width and trial.

## An independent test

A tester who had not written the stage made 30 kinds of sky with a generator of their own: Gaussian bursts with fractional delays, 48 channels from 800 to 600 MHz, 150 trials and 1 to 33 beams.
They had steps, ramps, surges, ripples, dropouts, outages, NaN, spikes, transmitters, pairs, crossing sweeps and few powers. Real clusters searched them. That found [A135](bugs/A135-bursts-beside-spikes-and-new-gains.md).
These counts are from a seed that was first used after its main fixes. They leave out sweeps longer than `trials`, to which both searches gave too low a `dm`.

| 1,687 bursts | c374c22e | `bursts` |
|---|--:|--:|
| missed | 207 | 9 |
| false | 1,780, of which 1,643 were in spectra of 64 powers or fewer | 3 |

With all the fixes, seeds 90210 and 90211 of [the results above](#results) gave 7 misses as before, and no false candidate.

- **Gains that glide are the weak spot.** Seven of those 9 misses were among 69 bursts beside a gain that halves, rises by half or triples, and then recovers within a few hundred spectra. The old search missed 22 of them.
  On another seed, such surges gave 3 misses and 1 false candidate for 174 bursts, and ramps of 10 to 25% gave 1 and 1. No model has their shape, so they are cut into changes, whose levels absorb a part of a burst. Beside ripples and interference too, a few bursts had only a fifth of their `snr`.
- **Kills.** 100 kills of a trigger that dumped, with switches and in one run a node's death, lost none of 160 bursts. Every dump had the samples that were fed, and the events had the reference's bits.
  On disks too small for a sweep, 59 kills lost none of 13 bursts, and repeated one with other numbers. Six lines lacked files, with warnings and a status of 1.
- **Guests and `replace`.** All three outputs had each burst of their stretch, with the right `sample` and dump. That includes one whose sweep crossed the takeover.
- **The upgrade from c374c22e** lost a burst that had ended 52 spectra before the stop. The old subscription still holds its input, so the changelog now has that dumped and searched, which found it.
- **The planner** assumed 13 cores for the whole array's quiet sky, where 25 were measured. Its figure is now doubled.
