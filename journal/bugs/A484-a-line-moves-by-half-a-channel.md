# A484: `reprocess` moved a line by half a channel

## Who found it

An independent test of a night's observing at 572a65b0.

## How it showed, and its cause

A line in a night's own DADA voltages came out half a channel too low through `channelised.toml`.

A header's frequency is the mean of its channels. It was put into `frequency`, which in the orders `shifted` and `fft` is the middle of one channel.

## The fix

It is converted by the declared band's order. A recorder that states the middle channel writes the same header for another band, so its user gives `-D frequency`. A `-D sample_rate` now also corrects a start that comes from `OBS_OFFSET`.

## Tests

`test_channels_keep_their_frequencies_in_any_order` in [test_files_that_continue.py](../../tests/formats/test_files_that_continue.py)
