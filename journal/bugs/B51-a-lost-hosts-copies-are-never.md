# B51: A lost host's copies are never restored to a new, empty host

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the operator's tools, and one of storage, at d8f0b98b.

## How it showed, and its cause

### Copies that a lost host had are never restored to a new, empty host

- **Kind.** Lost data, at the next loss. P17, P22, P107, P190. K54 holds only "while no other host can take a copy".
- **It takes** the loss of one host behind a long backlog. Any later loss of a host then costs input, however much time has passed.
- **What happens.** Three equal racks hold a backlog of about 85% of the store. One dies, and a new rack with eight times the disk is started.
  30 s later the new nodes have no block at all, and `status` counts some 25 to 60 single copies. After the loss of one more rack, only half to three quarters of the output could be read.
  With unequal hosts it happened with the store under half full, and nothing had changed after 50 s.
- **Repeats.** 4 of 4.
- **Cause.** `Repair::destination` offers a block only to its frame's three candidates, which come from the old placement. It looks further only if the partner is lost or draining.
  A partner on the same host is `Misplaced`, so the block waits for ever for the one candidate on another host, which is full.
- **Fix.** Also look further if the partner shares our host, and take any willing node of another host. Readers and `excess_replicas` must then know of that copy.
- **Test.** `test_operating_nodes.py::test_a_new_rack_gets_the_copies_that_a_lost_one_had`

### Both copies stay on one host, although new nodes of another are empty

- **Kind.** Other broken promise.
- **Promises.** P17, P22, P50, P190.
- **It takes** one ordinary fault. One of three hosts is lost behind a full backlog. It is replaced by nodes with new names.
- **What happens.** One new node gets copies, and two stay empty. `status` goes on counting single copies and stale nodes, so no maintenance can follow. With the old names, the repair ends.
- **Repeats.** 4 of 4, with 29 to 79 single copies.
- **Cause, from reading.** When a block's candidates are full, `Repair::destination` (`node/storage/repair.rs`) takes any node, without a look at its host.
  That copy is then `Misplaced`, and the same fallback is allowed only up to `Passing`. So only the candidates are tried from then on. They stay full, and new nodes are no candidates for old frames.
- **Suggested fix, untried.** Prefer other hosts in that fallback, and allow it for a partner that is on the same host.
- **Test.** `test_storage_copies_stay_on_one_host.py`.

## Tests

- [test_a_new_rack_gets_the_copies_that_a_lost_one_had](../../checks/finds/operating/test_operating_nodes.py)
- [test_copies_are_spread_once_new_nodes_have_room](../../checks/finds/storage/test_storage_copies_stay_on_one_host.py)
