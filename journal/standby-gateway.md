# A standby gateway

2027-01-04. A second gateway of the same antennas stands by. It keeps what it settles until the cluster has acknowledged that position,
and takes over as a new incarnation when acknowledgements stop. There is no lease and no link between the two.

## The problem

A dead gateway stopped the array, and its antennas' samples were lost until it was restarted. A second gateway simply evicted the first.

## Options

They were weighed on paper.

| | against it |
|---|---|
| Both send, and the first block to arrive stands | twice the traffic; and two gateways that lost different packets could each get one copy stored, which needs a vote for every block |
| A lease from the controller | a gateway that is cut off from its digitisers or from the nodes would go on renewing it |
| **The standby watches the acknowledged position** | it asks the controller twenty times a second, and needs one in order to take over |

Safety is that of any restarted source: fence, survey, adopt. The standby adds two things. It fills the gaps that its predecessor left with what it heard, instead of zeros.
And a gateway that is deposed becomes the standby with its backlog intact, so the timeouts can be short.

While nodes are away or the disks are full, a gateway that still reports is left alone. A new incarnation would have to wait for a survey, where the old one could go on.

## Figures

`bench/gateway_failover.py`: multicast on loopback, 8 MB/s, four one-core nodes, on a 32-core machine with a load average over 200. Outputs come every 0.13 s.

| the active gateway is | takeovers | longest gap in output: median, worst | samples missing |
|---|---|---|---|
| killed | 75 | 0.31 s, 0.41 s | none |
| paused | 75 | 0.35 s, 0.47 s | none |

## What failed

Four of the first 140 or so takeovers stopped output for seconds. The dead gateway had a frame of samples on two nodes, but had not yet told them so. Nodes leave such a block to its source
for 8 s while its frame is unacknowledged, and serve it to nobody. The frame stayed unacknowledged for want of its flags, which the new gateway was trying to read off that very block.
A plain restart had the same flaw. Nodes now compare a source's unsettled blocks as soon as a later incarnation surveys them. None of the 150 takeovers above stalled.

A gateway that was told to stop used to settle its last, half-arrived heaps as zeros, which a standby could then not replace. It now listens until those are complete.
A gateway that hears nothing used to follow the others with zeros after a quarter of a second, which hid its deafness from the standby. It now waits for a second.
One that went deaf between two digitisers' heaps used to settle the rest as zeros after `--wait`, sooner than its standby took over. Such heaps now stay open 32 times as long.

## Later

At first the two did not merge what they heard, so heaps that only the standby had were lost. [They now do](bugs/B22-gateways-pool-samples.md).
