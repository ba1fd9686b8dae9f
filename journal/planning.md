# Making plans

**The problem.** Find a good plan for any graph on 1,000 unequal nodes in under 100 ms, knowing no program.

**Fusion** merges across the heaviest streams first, and a layout only says when to stop. Stopping where no axis
would stay independent leaves the standard chain cut at its 8-bit voltages, the lightest stream that can be cut:
the corner turn, with nothing said about antennas.

**Shares.** Shares by processor speed alone are wrong as soon as a link or disk is the limit. A linear programme
would be exact, but slices are whole numbers of vectors. We bisect on the rate instead, and at each rate fill the
nodes: sequential pieces first, then holding input, then the other pieces in what is left. Each piece makes up
for the rounding of the one before, and the shares of input, which are fine-grained, make up for the last. With a
third of 12 nodes at 0.3 speed, every layout is predicted within 3% of the capacity that remains.

**Search.** Placing all 92 sensible styles for 1,000 nodes takes 540 to 600 ms. Taking the best layout and then
varying one setting at a time takes 37 to 43 ms. It can miss a combination, so `sensible_choices` still lists them all.

| 1,000 nodes, search chain | ms to make | bytes |
|---|--:|--:|
| dealt | 0.9 to 1.2 | 208 |
| held-turn | 3.4 to 3.6 | 17,777 |
| corner-turn | 5.9 to 9.4 | 31,588 |
| fetched | 4.5 to 4.8 | 26,442 |
| unfused | 15 to 16 | 73,308 |

(`cargo run --release -p retune-compiler --example planning_speed -- programs/search.toml 1000`)

**Slices in grains of 16, or of 1?** Three rounds of each on a busy machine gave 74, 68 and 86 ms against 79, 73 and
73 for a frame of channelize + correct in 12 slices: no difference that we could measure. The kernel pads a slice
to whole vectors, which it reckons at 12% here, so we kept 16.

**One second choice for each shard.** Several would spread a dead node's load more evenly until the next plan, but
each must keep that slice's tables. So sliced shards have one, different in each piece, and whole units have three.

## The model against one core

Milliseconds a frame, the median of five units (`--example layouts -- programs/kestrel.toml 12` in `retune-exec`):

| piece | measured | model |
|---|--:|--:|
| all four stages | 149 | 113 |
| channelize + correct, whole | 78 to 89 | 60 |
| channelize + correct, 12 slices | 64 to 68 | 60 |
| beamform + detect, 12 slices | 111 to 114 | 108 |

The order is right, but the fused kernel's own guess was a quarter too low on this shared machine, so a tuner must
bring measured corrections. The prices of messages, tasks and pulled bytes are guesses that no cluster has checked.

## Wrong guesses

- We charged every stream that leaves the cache for a trip through memory, which the kernels' guesses already
  include: channelize alone was predicted at 110 ms and took 65. Only plain definitions pay it now.
- "Teams of one" was a setting of every layout, so asking for a corner turn could give a plan without one. It is
  now a layout of its own, `fetched`.
