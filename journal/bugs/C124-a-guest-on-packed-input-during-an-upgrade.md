# C124: During an upgrade, a guest on packed input shut out every process of d8f0b98b

## Who found it

An independent test of the operator's tools at 95b1462e.

## How it showed, and its cause

The controller and nodes were upgraded, at cluster version 29. An `add` or `replace` then succeeded for a program whose input is `u8[antenna=4, byte=5]`, with an axis `byte` as in `programs/digitisers.toml`.
Each feed, reader and gateway of d8f0b98b exited, the standby too, so nothing was left to hear the digitisers. A node that went back stayed down, and a controller that went back exited.
While the nodes were still old, the `add` waited for 75 s and was withdrawn, and the stream went on. That breaks P143. It showed in every run, and never with the axis named `lane`.

d8f0b98b cannot build such a guest: "the independent axis `byte` has two lengths". 69430744 mended that by renaming the clock's axis in `graph/src/builder/guest.rs`.
But no check in `model/view/cluster_version.rs` held such a guest back until the upgrade is finished, as one does for `max_delay`.

## Fix

Below cluster version 30, the controller refuses a guest or replacement that reads an axis `byte`, and names `retune upgrade --finish`. If that axis is as long as all input of one position, d8f0b98b can build the guest, so it is still accepted.

The other changes to `graph` and `stages` since d8f0b98b were read for the same mistake. Three let the new release build what the old one cannot, or builds otherwise, and each had its check:
short filter windows, `recover` of `whiten`, and the run's clock for a guest with `max_delay`.

## Tests

Its refusal and its tests went with cluster version 29, which no cluster now runs at.

## Cost

A program on packed input could not be added or replaced until the upgrade was finished. d8f0b98b could not do that either.
