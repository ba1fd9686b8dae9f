# Clocks that lag, beside a delay

## The problem

The array clock follows a majority back, since a playback may stall and a network may hold packets up. [An independent test](one-verdict-for-each-heap.md#an-independent-test) found two wrong answers in that, which the manual then stated as limits.

- [A145](bugs/A145-a-lagging-clock-beside-a-delay.md): the clock went back to an antenna that lagged. Its packets were then in time, and vouched for up to 10 s of its earlier ones.
- [A146](bugs/A146-half-of-the-clocks.md): if half of the clocks lagged, no majority could move the clock forward again.

[lagging.rs](../crates/gateway/tests/main/lagging.rs) stages both, with lags of 0.5 to 1.6 s, and delays of once or twice that for up to 4 s. Before the change, 83 of its 150 seeds had wrong samples in the stream or a dump, and the worst had 2,603 packets.

## What no design can tell apart

| these packets | are also what this sends |
|---|---|
| One clock lags by 1 s, and the other paths are then delayed by 1 s | All clocks are right. One path has a steady delay of 1 s, and the others then get it too |
| Half of the clocks lag by 1 s from the start | The stream began a second earlier, and the other half is ahead by 1 s |

So in both columns the samples in question are salvaged as doubted. The manual says that a restart of the gateway ends the first doubt.

## The design

**An antenna that others have overtaken is held to the clock that found it late** ([lag.rs](../crates/gateway/src/lag.rs)). That only changes whether its packets count as behind, so the same function judges its heaps.

**Half of the antennas dispute a clock that they are ahead of,** unless this gateway has seen a majority agree on it and it has not gone back since. In a dispute, a packet must be as far on as that half to be in time. So one half is behind and the other early.
No delay makes a packet early, so right clocks at more than half of the antennas never cause a dispute of a clock that has not gone back.

## Options and wrong guesses

| option | outcome |
|---|---|
| Hold a lagging antenna to the old clock for good | By reading, one hiccup in a playback that is slower than the sample rate would shut an antenna out for ever. So the lag also ends if the antenna's own lead has moved, and it is then level with the array for 0.4 s. Its earlier packets stay doubted |
| End the doubt after 10 s of being level | Not built. A longer delay would still have had the wrong clock believed |
| Let the clock go back only to where a majority agrees | Not built. A delay of the right half alone makes all agree |
| Return the clock to its highest place once half of the antennas are there | Not built. After a stall, a half that jumps ahead would be believed for good |
| Doubt both halves whenever one is ahead | It needs no memory, but an array of two would lose its sound antenna whenever the other jumps ahead |
| Count a lagging antenna's packet as early if it is ahead of the clock | 22 of 150 seeds failed. A queue that drains moves the clock forward past the antenna, which acquitted it |
| Note the antenna's lead from each late packet | The first packets after a stall are late too, so a clock that was put right in the stall never seemed to move. Only packets that others have overtaken count |
| Hold the lower half of a dispute to the upper half's time for good | When the upper half was wrong and was put right, the lower stayed doubted. So a dispute notes no lead |

## What remains

A clock that lags is believed while a delay of the same length lasts, if the gateway has not seen it behind the others at that lag: it slipped as the delay began, or the gateway started in the delay.
That is just what a delay or a stall of the whole array sends, which must be stored. A gateway that starts in a dispute believes the lower half until the first count.

The simulation's judge demanded the right half in the stream when the other was ahead from the start. That is the second twin above, so it now excuses this, but only if half of the clocks were ahead and a gateway was in a dispute.
