# The signal's health

2027-01-10. The active gateway measures each feed from a fixed amount of samples a second, and the controller judges them.

## The problem

Nothing showed whether an antenna was clipping, or had lost its amplifier. The beams just got worse.

## Where to measure

The first two were weighed on paper.

| | against it |
|---|---|
| A stage in the program | Every program would need it and a reader for it, and it would read the whole input again. |
| The nodes, as blocks arrive | Blocks are packed, and a node's time is what limits the main job. It would cover `feed` too. |
| **The gateway, as it hands a frame over** | It sees only what comes through a gateway. |

The gateway has the plain tokens and their flags in hand, so lost samples do not count as silence. Nodes and sources of the main job run none of this.

A look is spread over its frame with an odd step, so that it meets both polarisations and every phase of a tone. Each figure is the median of 50 looks at 64 MiB of tokens, in the development build on a busy machine.

| samples | 32 KiB, ten times a second | 32,768 numbers, four times a second |
|---|--:|--:|
| `ci8` | 1.0% of a core | 0.5% |
| 10 bits | 0.6% | 0.3% |
| 2 bits | 3.1% | 0.3% |

The first try counted bytes, and so did four times the work for two bits.

## What is wrong

A gateway may have one antenna, so only the controller can tell what power is usual. It gives each feed its fault, and the status, the dashboard and the alerts only show that.
The limit of 3% for clipping is reasoned, not measured: four bits at their best level spend about 2% of the time at full scale.

Whether a slice has lost its standby depends on the past, which a new leader lacks. So that is a rule for Prometheus alone.
