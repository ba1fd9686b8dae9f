# A413: A gateway that started while half of the clocks lagged believed those for 0.1 s

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

Its first packets were judged by an unset clock, or by one that a delay had set back, before their own votes had been counted.

## Fix

[They wait](../../crates/gateway/src/first_votes.rs) until a count shows a majority or a dispute, for 0.2 s at most, and are then judged by the clock as it is. They may take half of the buffer, and beyond that are judged at once.

To place them and take them back was weighed. It would have missed those that are salvaged as merely late, which a dump believes. The first version judged all anew, and the oracle showed that a clock which goes back meanwhile then excuses a late packet. So one that was late when it came stays so.

## Tests

[lagging.rs](../../crates/gateway/tests/main/lagging.rs)

## Cost

A gateway's first frames leave up to 0.05 s later, or 0.2 s if it needs the controller's count. One that joins a running array does not wait. A report of counts that falls in that time is left out, since it would show packets as heard and in no other count.
