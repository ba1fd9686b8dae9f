# C475: One crash during a drain stopped the stream, and an interrupted drain never ended

## Who found it

Two independent tests at 572a65b0: of the record of clients' requests, and of the operator's tools.

## How it showed

One of three nodes died while another was being drained. Input then waited for a second node until the command gave up after 120 s, or for good if the command had been interrupted.
With no crash, an interrupted drain left its node `draining` for ever.

## The cause

The other nodes were counted only as a drain began, and only its request took its steps.

## The fix

With every tick, the leader undoes all drains if fewer than two nodes serve. It takes the steps of those that no request attends to, under the same deadline as a request.
To undo a drain as its command goes would be simpler. But a new leader cannot tell that from a command that has yet to call it.

## Tests

`a_drain_whose_command_has_gone_ends_by_itself` and `a_drain_is_undone_once_it_would_leave_one_node` in [membership/tests.rs](../../crates/protocol/src/controller/steps/membership/tests.rs)

## Cost

A pause of another node that has it marked down undoes a drain among three nodes, which must then be repeated.
