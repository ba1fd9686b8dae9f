# A71: `snr` was wrong after several stages. Outages and sidelobes gave false candidates

## Who found it

An independent test of the burst search and calibration, at d8f0b98b.

## How it showed, and its cause

The powers in a channel were counted from two rates, so a burst of 40 had an `snr` of 19 after four channels were summed. `whiten`'s clipping gave short integrations a mean of up to −8.5 standard deviations.
An excess counted only with the widest boxcar, so a brief one was a candidate. An audit found that a clipped burst's sidelobe, at over half of its score, was another.

## Fix

Each stage says what it does to noise, and the trigger asks for `--noise` where one does not. The mean and rms after clipping come from the gamma distribution.
A brief pulse in most beams is an excess, and hits of one sweep are one burst in any beams.

With one or two beams, a brief excess still cannot be told from a burst ([A83](A83-a-brief-return-with-few-beams.md)). Masked channels still count as noise ([A84](A84-masked-channels-lower-snr.md)).

An independent test of this fix found that the dashboard could then not follow a search of unknown noise, and did not say why. It now says why, and takes `?noise=` from its address. A guess would bring the wrong `snr` back.

## Tests

[test_trigger_snr.py](../../tests/clients/test_trigger_snr.py), [test_trigger_candidates.py](../../tests/clients/test_trigger_candidates.py)

## Cost

Some programs now need `--noise`. Two bursts with the same time and `dm` in different beams give one candidate.
