# E23: The probes of a slow link held up a frame

## Who found it

`test_a_switch_between_rare_frames_does_not_stall[True]`, in a run of the whole suite at 69461e10.

## How it showed

On links that take 1.4 s over a frame, a switch that was rightly refused stalled output for 0.56 s. Every output was exact.

## Cause

A probe sent one echo after another, and the gate asks for [a second probe](E22-a-hiccup-during-a-probe.md) before it refuses a plan. Together they put padding worth 0.7 s on every link, within about 2 s.
A frame that was crossing a link came later by all the padding that it met. A shadow was suspected too, but spacing the probes was enough.

## Fix

After a late echo, the next padding waits for as long as a frame takes to arrive, up to 1 s. That holds from one probe to the next too. A verdict waits 10 s for a probe, and not 6.

The switch was asked for at eight moments of the 5 s between frames, once each, on crowded cores.

| | stalls, s | refused after, s |
|---|---|---|
| before | 0.43, 0.48, 0.49, 0.57, 0.57, 0.58, 0.63, 0.70 | 2.6 to 5.7 |
| after | 0.11, 0.12, 0.12, 0.13, 0.17, 0.17, 0.24, 0.26 | 7.7 to 10.4 |

Padding still takes about a tenth of a slow link while it is probed. By that figure, a frame that takes 5 s or more to cross its link could still be 0.5 s late. That was not run.

## Tests

[test_probes_of_the_links_do_not_hold_up_a_frame](../../tests/switches/test_slow_links.py)

## Cost

On links that slow, a switch is answered up to 8 s later.
