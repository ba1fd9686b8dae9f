# Candidates that survive a restart

This is the trigger that read a `boxcar`, up to c374c22e, which also has the scripts named here. [One stage](one-stage-finds-bursts.md) has replaced it.

Unless the disks fill, the trigger's only lasting state is its confirmed output. At d8f0b98b that was the first hit of an open cluster, which forgot excesses and released sweeps (B54, B61).

## Suppression in place of clusters

Friends of friends has no bound on how far back a verdict reaches, and a weak wrong trial could join two bursts. Now a hit is judged against the stronger hits that touch it,
so a verdict needs about two sweeps of scores, and the subscription stays before those.

A new trigger must not take the tail of an unseen burst or excess for a candidate. Three ways were weighed, and only the last was built.

- To print nothing from the first sweeps loses bursts when the subscription is new, or was confirmed early.
- To confirm only where nothing is under way would hold a pulsar's input for ever.
- A sweep that reaches before the first output must pass the threshold by what it has over the best sweep that ends just there. No later sweep takes more from the past.

With a restart at each output of 36 skies that served for development, none lost a candidate or gave a false one. Two gave a true burst that the unbroken run had charged to an excess.

## Short blocks

We had guessed that this finder would find all of a train. On 962 injections, misses fell only from 344 to 325, and false alarms from 43 to 23.
`boxcar` kept one score of each trial for 256 spectra, so the scores did not hold the other bursts.

- A new stage that keeps several peaks was not built. `block = 32` gives the same with the bits of d8f0b98b, and two bursts that close count as one anyway.
- To work the scores out again in the trigger was rejected on paper, since one sweep of the whole array is 70 GB.
- To accept long blocks silently gives wrong times and trials, so the trigger refuses them without `--long-blocks`.

Short blocks also tell where an excess lies, and a narrow boxcar is now charged only what it can take of a lasting excess or of a wide hit.
On 1,288 injections that served for development, that and the rule for undispersed pulses (A83) took misses from 265 to 256, and false alarms from 38 to 11.
A restart at every output of those 70 skies lost no candidate and gave no false one. Two true bursts were printed only after a restart.
At 256 beams and 1,024 trials, the finder took 1 to 2.3 s of one core for 19 s of scores with trains, steps or outages.

## Recovery after an outage

An independent test missed bursts up to 1,700 spectra after an outage. Every trial was at `whiten`'s clip there: the edge of the outage had left a tiny mean, which only doubles in each block.
With `recover`, a mean that would rise by over half is dropped, so that the next block uses its own. That factor lies midway between a steady mean and a clipped one, and no other was tried.
To compare each block with its own mean would be a block quicker, but needs a second pass over all powers.
Of 80 bursts among 15 total outages, misses fell from 29 to 17. Eleven of those lie mostly within an outage.

## Injections

`checks/bursts/injections.py 200 204 RETUNE` has 1,089 bursts of 10 to 150 standard deviations. These seeds were run only on the finished code and, with `--old`, on d8f0b98b.
A candidate at a wrong time or trial counts both as a miss and as a false alarm. Each cell has misses / false alarms, at d8f0b98b and then now.

| beams, channels, trials | alone (48) | in trains (167 to 177) | after a step in gain (48) | in or after an outage (48) | the same in part of the band (48) |
|---|---|---|---|---|---|
| 1, 64, 200 | 3 / 0, 4 / 0 | 59 / 0, 22 / 0 | 19 / 0, 13 / 0 | 42 / 3, 39 / 0 | 20 / 0, 17 / 0 |
| 8, 64, 200 | 0 / 0, 0 / 0 | 40 / 5, 6 / 0 | 19 / 1, 12 / 1 | 42 / 3, 29 / 1 | 20 / 0, 12 / 0 |
| 16, 256, 512 | 0 / 0, 0 / 0 | 40 / 1, 8 / 0 | 23 / 1, 12 / 1 | 39 / 7, 32 / 1 | 25 / 4, 21 / 3 |

In all, misses fell from 391 to 227 and false alarms from 25 to 7. One figure rose by one.
In development, most misses in trains were of faint bursts beside far brighter ones.

## Full disks

What the trigger holds can leave no room for the input of its next scores. It lets go only if the scores have stalled for that reason and no other subscription is further back.
A first version went by the limit of ingress alone. That never falls, so with three of five nodes drained it missed the full disks, and the stream stopped.
To stall once for each output would throttle the stream, so after the first time it holds at most half of the room.

Samples that it lets go cannot be dumped later, so it prints their candidates before the verdict is final. Too early, a burst's flank passes for its peak.
On the skies of development, printing at once gave 1,013 candidates that were later beaten, after 32 spectra 5, and after 64 none. So it waits for 64.

A kill within those, or within the sweep, still lost the burst (B80). To hold more would stop the stream for good, and to print flanks gives false candidates.
So the trigger saves its open hits and excesses in a file before it confirms past what it needs. A checkpoint stands for all outputs before it, so one is written for each half of the room.
The cluster would be the better place, since any machine could read it. That was not built: a subscription stores only a number, and the hits have no small bound.

## Wide bursts

The first fixes of A97 and B74 had been judged on too few wide bursts. Three builds read the same scores of 1,320 fresh injections (seeds 900 to 902), of widths 1 to 100: alone, in pairs, in most beams, across pulses and after dropouts. No constant was tuned on them.

| build | missed | extra candidates |
|---|--:|--:|
| Before those fixes | 453 | 40 |
| With them | 448 | 38 |
| With leading edges and brief pulses left out of them | 436 | 4 |

Most cases are hard on purpose. In pairs, five bursts count as found only in the second row. Each was matched by a narrow hit at the end of an output, on a wide burst's edge.
After dropouts, three count as found only in the first, two of them with a far higher `snr` than they had.

## Bursts that raise trial 0

A wide burst of short sweep was charged all of its own trial 0 (B88). If it explains every excess near it, it now counts by the part of its `snr` that is orthogonal to trial 0.

A first version subtracted only the square of the greatest excess. On seeds 1000 to 1011 of `checks/bursts/wide.py`, misses fell from 4,142 to 2,848, but false alarms rose from 88 to 91.
Two were misplaced bursts near outages, and one had no burst, in a sky with changes in part of the band. The second version sums the squares over all outputs of the sweep.
It still gives two of those three: a misplaced burst, and the candidate with no burst, of `snr` 10 in one beam.
It was judged once, on seeds 2000 to 2011, with one, two and four beams. Each cell has misses / false alarms.

| sky | bursts | before | now |
|---|--:|--:|--:|
| Clean | 1,440 | 398 / 0 | 182 / 0 |
| Trains | 4,320 | 1,186 / 0 | 652 / 0 |
| Steps in gain | 1,440 | 688 / 3 | 561 / 3 |
| Outages | 1,440 | 683 / 4 | 525 / 4 |
| Undispersed pulses | 1,440 | 489 / 8 | 319 / 8 |
| The last three with no burst | 0 | 0 / 22 | 0 / 22 |
| Those of injections.py | 3,226 | 640 / 28 | 609 / 28 |

The bursts are faint and wide on purpose, and some have a sweep shorter than their width. The misses that remain were not traced one by one.

An independent check gave the same scores to both builds, with one, two and four beams. It had 18,900 disturbances with no burst: pulses, trains of pulses, steps in gain and dropouts, of which all but the trains also came in part of the band.
Both builds printed the same 74 false candidates, all with one or two beams, and 70 of them for pulses in part of the band. Of 2,700 lone bursts, misses fell from 360 to 211, and none was lost. Of 5,400 in close pairs, they fell from 1,546 to 1,106.

## Tests that need long blocks

Sixteen of the independent tests of d8f0b98b give no verdict, and cannot all pass unchanged.

- Twelve build a `boxcar` with `block = 256`, which the trigger refuses. Two of those ask for two bursts of one beam and trial in one block, for which the documented output has one score and one time.
  To accept such a search by default would bring back those misses and wrong times.
- Four wait for exactly 7 outputs of frb.toml from 2,048 spectra, so they need its default `block` to be 256.
