# A night that tells the truth

2027-01-10. Used as an observatory would, `retune observe` gave wrong science with a status of 0. Its tests had checked where the array pointed, and one calibration at a time.
This entry has the decisions behind the fixes of A412 and A490 to A497. Options without numbers were weighed on paper.

## Anchors

A calibrator leaves one complex factor open in each channel and polarisation. That factor is the flux scale and the phase between the polarisations, so it must come from the old gains.

| | against it |
|---|---|
| The ratio of two medians, over the feeds with both gains | A feed whose amplitude has changed moves the median. |
| The first such feed gives the phase | If it has drifted, U turns into V, and the array turns away from the feeds that were left out. |
| The median change of phase, in each channel | In an array that was never calibrated, that median jumps between antennas from channel to channel, which spoils the voltage beams. |
| **The median ratio of the moduli, and the phases of one antenna whose change most others share across the band** | If most anchors drift alike, that is taken for no drift. Nothing could tell. |

A channel whose old gains are all 0 used to get new ones with an arbitrary phase. It now stays 0, which also keeps an operator's mask.

## Transmitters

| | against it |
|---|---|
| Fit a delay for each antenna, and drop the channels that do not fit | Real receivers have ripples and edges, whose channels would never be calibrated. The project's own tests have receivers with a random phase in each channel. |
| Drop channels that are brighter than the band | It drops a calibrator's own line, and the better half of a sloping band. |
| **Brightness raises the doubt, and continuity lifts it** | A bright line of the source keeps its old gains if the receivers are not smooth. |

On 400 drawn solutions of 4 to 32 antennas, with delays, ripples of up to 0.2 rad, sloping bands and a transmitter in up to a sixth of the channels, the test passed 50 of 7,419 spoilt channels, and dropped none of 74,197 others. No constant was changed after that.

A transmitter that fills the band evenly gives exactly the visibilities of the source seen through other receivers. No solver can tell those two apart.

## Clipping

| | against it |
|---|---|
| Flag where the autocorrelation is near full scale | A line that saturates for 5% of the time has the same sums as a steady one of amplitude 40. It is kept for programs that lack `levels`, such as a stored night's. |
| Count saturated values | Noise of rms 40 saturates 0.3% of its spectra harmlessly, and one very bright spectrum can hold most of the flux. |
| The peak of each integration | It cannot tell those two apart either. |
| **Sum the power before and after rounding** | Five more passes over the spectra. |

The same sums show a feed that sends only zeros. The test allows for what plain rounding can do to a sum, so a faint channel is never called clipped.
The text of night.toml thus changed, which would have made a scheduler refuse the run of a night that was under way. It now takes that night's program from the cluster.

## The verdict

Packets are lost every night, so a scan cannot be incomplete for each. It is incomplete where some value is made from nothing: an output in which no feed was whole, or an integration that a feed or a pair lacks altogether.
The guide's own test had passed with 0.9 s of zeros in a scan that was called complete, because its digitisers stand still while it kills the leader. It now checks the verdicts against `real.npy`.

## Stokes parameters

| | against it |
|---|---|
| Refuse IQUV for such arrays | Most receivers have a lower sideband somewhere. |
| Stages in night.toml | Every user's copy stays wrong, and so do `read` and `reprocess`. |
| **Convert where files are written** | The writer must know that the planes come from `detect`, and not from a file that has the sky's already. It follows the graph back, and refuses if a stage in between may have changed a sign. |

A filterbank's header has no room for a mark, so the provenance says whether a file was begun converted.

## Spare beams

The trigger should count only beams with power, but the events do not say which those are, and the stage's bits are released.
Copies of beam 0 in all spare beams would make its own short pulses look like interference. With equally many copies of each beam, the share that sees a pulse is unchanged but for the remainder, which stays 0.
Over half of the beams always have power. So no pulse of the sky is lost, and interference that reaches all beams in use is always dropped. One that reaches between a third and two thirds of them can pass if the remainder is large.

## Figures

`retune run --threads 1` of night.toml on 268 MB of noise, with 64 antennas, 1,024 channels, 4 beams and `correlate=512`. These are core-seconds of the development build on a very busy machine, three times in turn:

| outputs | without `levels` | with it |
|---|---|---|
| all | 2.4, 3.0, 2.3 | 4.5, 5.0, 3.9 |
| without `visibilities` and `counts` | 0.9, 1.0, 0.6 | 1.8, 2.5, 1.5 |

So `levels` costs nearly as much as the rest. Other types for its sums gained nothing, and leaving out the product with the flags about a quarter of the total. A kernel that sums power straight from the filter bank would save most of it, and was not tried.

[The drawn nights](../tests/night/test_drawn_nights.py) of the fresh seeds 1000 to 1199 all agreed with their skies. Their 600 calibrations had 290 antennas left out, 163 repairs and 120 transmitters. Of the targets, 195 lacked samples and 116 were clipped.
They kill no process, and have 7 to 9 antennas and 16 channels.

The guide's script for the digitisers was once thought not to exit. Cut to one second, it exited in six runs of six, so that is neither shown nor ruled out.
