# Short integrations

2027-01-08. Figures are core-seconds a GB of input, for the standard chain on a crowded Zen 5.

## The problem

With `integrate` 4 or 1, `retune run` took 9.9 and 12.0, against 2.1 and 3.2 in two runs with 64. Given 64 spectra at a time, the kernel alone takes the same for all three.
But the default frame was one integration or 2 MiB, so each task read 256 MiB of weights for 2 to 4 MiB of input.

## In a cluster

Three nodes took 1.15 GB from a file, with the tuner paused. These are the nodes' times, and each is one run.

| `integrate` | a frame of one integration or 2 MiB | 64 spectra | 32 spectra |
|---|--:|--:|--:|
| 64 | | 3.5, 3.8, 3.7, 3.8, 3.7, 4.0 | |
| 4 | 12.2, 13.1, 11.7, 12.0, 13.1 | 4.6 | 4.4 |
| 1 | 21.8, 24.7, 26.8, 31.9 | 4.6 | 4.7 |

So the default frame now grows until it holds an eighth as many bytes as the weights, up to 32 spectra and 32 MiB. The price is more delay, memory and disk. A `frame` in the program still wins.

We first built 64 spectra. A node that restarted with `--memory 64MiB` then peaked at 88 MiB in `test_small_node.py`, where blocks had become 32 MiB. With 16 or 4 MiB it peaks at 54.
So a node whose whole allowance is two blocks overshoots it. That is not mended, and a program that states such a frame would meet it.

**Wrong guess:** we first gave the plan a longer span, and gained nothing. A first plan's spans are cut to a frame, because the rate is not yet known. The tuner may lengthen them later, but only fourfold,
and a unit of several frames must fetch most of them again. The model puts that at 3.0 bytes on the wire for each byte of input.

**Stored runs must keep their frames,** since those name their blocks. So the rule that builds a graph is unchanged. Loading a new program adds the setting `@frame`, which is stored with the run.
A line added to the program's text would have done too, but would have moved the lines in every message.

## On one machine

`retune run` and `Program.run` now also lengthen their units to the kernels' best batch, up to 256 MiB, while every thread still gets one. That helps whatever the frame.
