# A Rice code for Gaussian noise

2027-01-04. A page may keep its top two bits in a unary code, where that saves at least 3% of the page.
Noise of rms 18.5 packs to 81%, where it was 88% and its entropy is 78%. So links and disks carry 8% more samples.
The load test's even noise packs as before.

## The problem

Noise of rms 18 needs seven bits for its largest values, but 92% of them fit in six. Patches cost three bytes each, so listing the other 8% does not pay.

## The choice

Values are put in the order 0, -1, 1, -2 and so on. The low bits are packed as ever. The top two are written 0, 10, 110 or 111, but by planes: first one bit
for every value, then one for those that need a second, then the third. One `pext` writes a plane of 64 values, and one `pdep` reads it. Neither cares about the order
of the values, so the planes stay in the FastLanes layout, and need no shuffles. A byte for each group gives the length of its planes, so the filter bank can still start at any group.

`cargo run --release -p retune-packing --example savings`:

| samples | before | now |
|---|--:|--:|
| the load test's | 77.3% | 77.3% |
| Gaussian, rms 3 | 52.6% | 48.8% |
| rms 6 | 64.9% | 61.0% |
| rms 10 | 75.4% | 69.8% |
| rms 14 | 81.7% | 79.5% |
| rms 18.5 | 87.7% | 81.2% |
| rms 24 | 89.8% | 85.9% |
| rms 32 | 100% | 100% |

## What it costs

In a profile, writing the planes took 0.04 core-seconds a GB and reading them 0.05, while each copy has 7% fewer bytes to send, receive and store.
`main-sky.toml --in-memory --undisturbed --nodes 6 --rate 500MB/s --hold 6`, in test builds, old and new side by side on a crowded machine.
The new build also sums blocks as it packs them.

| core-seconds a GB | nodes | sources, with making up the samples |
|---|---|---|
| before | 3.50, 3.63, 3.59 | 1.28, 1.41, 1.48 |
| now | 3.80, 3.51, 3.04 | 1.33, 1.41, 1.33 |

So any difference in processor time is within the noise.

No run was limited by links or disks, so the gain in rate there is inferred from the bytes.

Processors without quick `pdep`, which are ARM's and AMD's before Zen 3, move the bits one by one. We estimate 0.3 to 0.4 core-seconds a GB for that, and have not measured it.

## Options that were only worked out

| code, at rms 18 | size | against |
|---|--:|---|
| a reserved value in six bits, and a byte for each that does not fit | 83% | byte shuffles that differ by processor |
| **two bits in unary** (built) | 81% | |
| three bits in unary | 79% | seven planes in place of three. It would also close the gap near rms 14 |
| an entropy coder | 78% | 0.5 to 1 core-second a GB on nodes |
