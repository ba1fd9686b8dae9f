# The protocol's constants

2027-01-05. Constants that mean the same thing in several places are now one, in `protocol/src/settings.rs`, and some others are derived.
That left 191 tuned values of 215, with the simulator's digest unchanged.
The aim was half of the 176 at b53ab27, and one mechanism that detects a slow node. Both are missed.

## How we count

Every `const` in `crates/protocol/src`, outside tests, whose value has a digit and names no other constant. That includes a few which are
no matter of tuning, such as the wire format's version. It leaves out numbers that stand in expressions without a name, and the limits in the crate `rights`.

    for file in $(git ls-files crates/protocol/src | grep -v tests.rs); do sed '/^mod tests {/,$d' $file; done |
        grep -E '\bconst [A-Z_]+:' | sed 's/.*= //' | grep '[0-9]' | grep -vc '[A-Z]\{3\}'

| | tuned values |
|---|--:|
| b53ab27, dealing by shares | 176 |
| fbb7b77, dealing late | 198 |
| with better estimates of links, and with backing off under overload | 215 |
| after merging | 191 |

## Why not fewer

We merged two values only if one would have to change whenever the other did. Many others are equal by chance. A scale of five or six standard timeouts would
halve the count, but it would tie unrelated things together, and hide that each was chosen for a reason of its own.

Reading through the timeouts, we found no mechanism that is dead. A few values mean nearly the same and differ, such as the three times for which a node is passed over
after it has refused a block. To merge those changes behaviour under faults, so each needs its own runs.

## What detects a slow node

| mechanism | sees | serves |
|---|---|---|
| the node's own estimate (`node/service.rs`) | the speed of its link, disk and processor | the dealer, bids, the tuner and `status` |
| `Lateness` (`estimate.rs`) | an answer that trails its neighbours | spare copies at sources, and hedged requests |
| pings (`uplink/peers.rs`) | a peer that is silent | every process that waits for a node |
| the failure detector (`controller/detector.rs`) | a node that is dead, or has broken links | the roster |
| `node/disk_health.rs` | a disk that fails or hangs | the dealer, and the choice of who saves a snapshot |

Only the first measures speed. A node that is paused or cut off cannot report, so the next three are needed beside it.
