# Calibration that knows when it does not know

## The problem

The solver had four tests of an antenna: against the eigenvalues of noise, against the beam of the others, against a fifth of the median, and against what the inverse matrix left unexplained.
Each mended the one before it ([A72](bugs/A72-calibrate-gives-a-gain-of-10.md), [A92](bugs/A92-sound-gains-of-three-antennas-are-zeroed.md), [A113](bugs/A113-weak-antennas-were-taken-for-blind.md)), and none had a known rate of error.
Blind antennas still set the scale in faint skies ([A112](bugs/A112-a-blind-majority-sets-the-gains.md)), and a second source still took gains away ([A115](bugs/A115-a-second-source-zeroes-gains-of-few-antennas.md)).

## One regression

The antennas are split into eight groups, and each is regressed on the four brightest beams of the *other* groups. Those beams know nothing of its noise.
So for a blind antenna, what the brightest predicts, over what none does, follows Fisher's F, whatever the sky. Benjamini and Hochberg's rule then passes antennas, so that on average at most 1% of those are blind.
Only they set the scale. The power that no beam predicts is the antenna's own noise, so the rule of a fifth no longer takes a second source for it.
Where the other groups cannot form a beam, [one antenna stands in for it](bugs/A126-sound-antennas-in-one-group.md).

## Two skies with the same visibilities

Three antennas have a noise power of 1, and see a source of 400 and a second of 36, whose phases are 0°, 0° and 180°. Their matrix has 437 on the diagonal, and baselines of 436, 364 and 364.
One source of 436, 436 and 303.9, with noise of 1, 1 and 133.1, gives the same matrix. The first sky needs three gains. In the second, the third antenna has 0.07 of the others' strength, and must get 0.
No solver can be right for both. So A115's marked test, which demanded gains for that matrix, was wrong. Its replacement runs both skies, and demands a refusal that names the antenna.

The band can tell them apart, since a second source's phase turns and noise stays. An antenna in that doubt keeps its gain if it is strong in 5% of the channels.
If it is not, and a second source shows or there are only three antennas, the solver refuses. `leave_out` answers that.

## Measured

`checks/calibration/random_arrays.py 916932664 400`, on a seed that was drawn after the constants were fixed. Each row has 400 arrays. Cells have c374c22e, and then this solver. Refused arrays count in no other column.

| sky | blind or noisy, with a gain | sound, with 0 | arrays refused | the beam's share of its ideal |
|---|---|---|---|---|
| Faint: 4 to 12 times the noise of the sum | 1,466 of 15,546; 51 of 13,620 | 1,542 of 31,650; 894 of 30,048 | 92; 102 | 78%; 91% |
| Bright | 5; 4 of 15,966 | 0; 3 of 37,558 | 2; 1 | 100%; 100% |
| 3 to 5 antennas, a second source | | 434; 0 of 51,680 | 0; 0 | 98%; 99% |
| The same in a narrow band | | 642 of 51,296; 0 of 49,600 | 0; 16 | 98%; 99% |
| 3 to 5 antennas, one noisy | 0; 0 | 0; 0 | 0; 77 | 100%; 100% |

The last row is the cost: of three antennas, a noisy one beside a bright source now takes `leave_out`, where it got 0 unasked.

The first version found each group's beams by itself, in a copy of the matrix. With 512 antennas that took 58 ms a channel for a bright source, and 76 ms for a faint one, where c374c22e takes 7 ms.
All groups now share each pass over the matrix, in single precision, and the iteration stops once it has settled. That takes 21 and 50 ms, and changed one count above by one. All were timed once, on one core of a busy machine.

## The delays

`calibrate` had to be told the running program's delays, and measured without any if it was not ([A125](bugs/A125-calibrate-without-the-delays.md)).

- **Read the host's own spectra.** Those have the right delays by construction. But the host's `channelize` could then no longer be fused with its later stages, which slows the array that is being calibrated. It was not built.
- **Refuse without `delays`.** That is safe, but the caller may pass a table that has since been replaced.
- **Fetch the table from the nodes.** This was chosen. The graph says which `channelize` feeds the table of gains, and the history says which version is in force.

It takes the version at the horizon, and not that at the input's position. A user slews to the calibrator with `set_table` and calls `calibrate` at once, while the guest starts before the horizon. So outputs from before that version are skipped.
Afterwards the history is read again, and a change of the delays inside the measurement is refused. Delays that are given still win, since they can point at a calibrator that is not at the phase centre.
