# C520: Behind a backlog, the death of a home stopped all output

## Who found it

An independent test of retune at its limits, at 572a65b0.

## How it showed

One reader was away and another live, and a node died. The sources on its machine got nothing acknowledged for 6 to 23 s, while the backlog's copies were made from a disk with reads of 4 ms.

## The cause

Those sources use relays. A node sent its copies in the order of their frames, and stopped at the first that had to be read. While a backlog was repaired there always was one, so no relay was reached.

## The fix

Relays are sent in a pass of their own, before all repair, and wait for no read but their own. [Relays before repair](../relays-before-repair.md) has the measurements.

## Tests

`a_relay_waits_for_no_read_of_an_older_block` in [copying.rs](../../crates/protocol/src/node/storage/copying.rs)

## Cost

None was seen.
