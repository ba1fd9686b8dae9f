# B45: The rule of two hosts is waived for a full link or unequal hosts, so one lost machine loses acknowledged input

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of storage, and one of clients' records, at d8f0b98b.

## How it showed, and its cause

### A plain `feed` has the rule of two hosts waived, so the loss of one host loses acknowledged input

- **Kind.** Lost data, and a wait for a person.
- **Promises.** P11, P22, P107, P108, P109. K54 rules that a waiver for hosts that were only slow is a bug. The known issues do not list it.
- **It takes** plain use and one ordinary fault. There are three hosts with two nodes each, all healthy and nearly empty.
  `retune feed` sends a file from one of them, as fast as its link goes. That machine is then lost.
- **What happens.** The rule is waived for the source's host within about 3 s, and stays waived to the end of the feed. Blocks are acknowledged by its two nodes alone.
  `feed` returned 0 for 96 MiB, and 64 MiB of output could then never be read. If the machine is lost during the feed, the same feed cannot go on elsewhere: `status` asks for `forget --accept-loss`.
  The tests use a link of 100 Mbit/s. The waiver also came at 1 Gbit/s with blocks of 16 MiB, and up to 12 single copies with it.
- **Repeats.** 3 of 3 for each test. With other sizes and links, input was lost after `feed` had returned in 3 runs of 8.
- **Cause.** The home's copy needs no link, so it is stored at once. The other copy queues behind the source's own older blocks.
  `Copies::stranded_on` (`client/source/copies.rs`) counts its 1.5 s from the first copy, and does not ask whether the link is moving. `Host::needs_waiver` (`controller/membership/hosts.rs`) believes it.
  `Copies::offer` then takes the home's neighbour as a spare, and that wins the race.
- **Suggested fix, untried.** Ask for no waiver while other hosts keep answering with receipts. A full link should slow the source down.
- **Test.** `test_storage_busy_uplink.py`.

### With hosts of unequal size, a backlog is acknowledged on one host (K54)

- **Kind:** lost data. **Breaks:** P11, P22, P107, P108. **Takes:** a reader that is away, and then the loss of one host.
- **What happens.** One host has six nodes, and two hosts have one each. All are healthy. The small hosts fill, the rule of two hosts is waived, and input goes on.
  The large host is then lost. Between 34% and 41% of 2,818,048 acknowledged tokens can never be read. `status` had shown over 100 single copies. With four hosts of two nodes, nothing is lost.
- **Repeats:** 4 of 4. With hosts of 4, 1 and 1 nodes, two blocks were lost (1 of 1).
- **Cause.** `StorageNeeds::window` in `protocol/src/model/storage.rs` sets the limit of ingress by nodes, and ignores hosts. `Host::needs_waiver` in `controller/membership/hosts.rs` then grants the waiver that any block asks for after 1.5 s.
- **Elsewhere.** Syncs of 2.5 s on the other host had the rule waived too. Nothing was lost in those two runs, since the slow copies were on their way.
- **Fix.** Bound the limit by the room outside the largest host. Grant no waiver while another host is in service.
- **Test:** `test_record_losses.py::test_k54_acknowledged_input_survives_the_loss_of_the_largest_host`.

## Tests

- [test_k54_acknowledged_input_survives_the_loss_of_the_largest_host](../../checks/finds/record/test_record_losses.py)
- [test_a_feed_goes_on_elsewhere_after_the_loss_of_its_machine](../../checks/finds/storage/test_storage_busy_uplink.py)
- [test_a_file_that_was_fed_survives_the_loss_of_one_host](../../checks/finds/storage/test_storage_busy_uplink.py)
