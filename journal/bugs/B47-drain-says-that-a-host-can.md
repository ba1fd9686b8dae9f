# B47: `drain` says that a host can be turned off while blocks have both other copies on one host

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### `drain` says that a host can be turned off while it has the only copies on a second host

- **Kind.** Lost data. P48 ("no copy that matters"), P107. K54 does not cover it: the blocks were on two hosts until the operator was told to turn one off.
- **It takes** a plain drain, and then the loss of one host. The hosts that are left must not all have room for the backlog.
- **What happens.** There are three hosts of two nodes, and the third has smaller disks. The store is 40% full, and `status` is all clear. `drain --host h0` prints "h0 can now be turned off".
  Some blocks then have both their other copies on h1. h0 is turned off, h1 is lost, and output stops at the first such block. Only a later `status` shows single copies.
  With three equal hosts, the drain returned with 12 and 16 single copies at 100% and 97% full, and with none at 61% and 76%.
- **Repeats.** 5 of 5.
- **Cause.** In `node/storage/repair.rs`, a draining node hands a block to any candidate, even one on the host of the other copy. After 1.5 s that host asks for a waiver, and `Host::needs_waiver` grants it.
  `Repair::report` then calls the block repaired, and `next_drain_step` in `membership/leaving.rs` asks no more. It also counts tables and snapshots with `scarce(.., |_, _| true)`, which ignores hosts.
- **Fix.** While two or more hosts stay in service, finish a drain only when no node reports a single copy. Refuse it if there is no room.
- **Test.** `test_operating_drain.py::test_a_drained_host_can_be_lost_together_with_one_more`

## Tests

- [test_a_drained_host_can_be_lost_together_with_one_more](../../checks/finds/operating/test_operating_drain.py)
