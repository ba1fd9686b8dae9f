# F440: With weak machines in the lab, delay rose and the rate under overload fell

Open, and not staged.

## Who found it

[The lab](../weak-machines.md#what-each-change-gained), on a crowded machine.

## How it shows

With cb62123b, p99 delay was 2.8 to 6.4 s, where earlier builds had about 1.2. The rate under overload fell by a tenth.

## The cause

It was not traced. [A later release build](../late-blocks.md#the-labs-regression) gave 1.1 and 1.2 s, so the delay may have been the machine's. The rate may be [F51](F51-one-slow-source-costs-throughput.md).

## What was tried

No fix was tried.

## Tests

None. It has to be measured again on a quiet machine first.
