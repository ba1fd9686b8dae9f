# Real hardware's inputs

2027-01-08. Times are from a Zen 5 shared with other work, where one case varied up to twofold.

## The problem

Existing arrays send spectra, samples of a few bits, and a stream for each polarisation or group of channels. An input's channels had no frequencies, `correct` read only floats,
a source owned only a range of the first axis, and a `transpose` before the beamformer doubled the chain's cost.

## Rectangles

A source's range became a `Rectangle`, which lists only the leading axes up to the last that is cut. So each part has one spelling, and the controller refuses any other.
With one range it is stored exactly as the range was. With more, an impossible range comes first. A new section of the control store would have kept the old bytes too,
but every use of a source would then have had to join two lists. Routes and blocks needed no change, since they already had regions.

## The band

Labels follow a stream's channels back to a channelizer or a declared band. `whiten` and `dedisperse` need the order before there is a graph, so they take the first input's,
and loading then checks them against the labels. Carrying bands forward through type inference would have been a second mechanism, and that step knows neither rates nor a guest's taps.

## Spectra in any order

The intake copies a tile into rows of channels, which keep the token's other axes in their order. Then one transposition serves every layout, and one loop widens, corrects and stores.
These are the processor seconds of `retune run --threads 1` on 0.54 GB, start-up included, with 512 feeds and 256 beams. The builds took turns, and gave the same outputs.

| input, with no `correct` | before | after |
|---|--:|--:|
| the standard chain, for comparison | 3.19, 2.90, 1.98 | 2.21, 1.55, 1.82 |
| `[antenna, channel]` | 1.79, 3.15, 1.93 | 1.50, 1.92, 1.77 |
| `[channel, antenna]` | 2.74, 4.03, 3.70 | 1.94, 1.95, 1.98 |
| `[antenna, channel, spectrum=256, pol]` | 4.53, 4.76, 5.17 | 2.12, 3.60, 3.37 |

The standard chain's code is the same, so the first row shows the noise. In the last, a token is 268 MB; its kernel alone takes 0.85 of the standard one.

- Prefetching the next token's stretch took `[antenna, channel, pol]` from 1.05 of the standard kernel to 0.87.
- **Wrong guess:** we took a fused recipe for a fused run. With `transpose` and `cast` before `correct`, the compiled loops claimed both first, and the run took 3.8 to 4.4 s against 2.4 to 2.9 before.
  Loops now leave alone what a kernel reads through, and it takes 1.7 to 2.4.

## Packed samples

One routine widens all three widths, with a shuffle and then a table or a multiplication. The filter bank transposes the packed bytes first, since they are fewer.
Groups of five bytes move one by one. From a wide source that takes 2.78 core-seconds a GB in all, against 2.55 with 40 bytes to a token and 2.32 with 5,120.
