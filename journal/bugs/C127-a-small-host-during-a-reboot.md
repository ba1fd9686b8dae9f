# C127: A small host came into service while the large one rebooted, and stopped the stream

## Who found it

An independent test of long runs and rare failures at c374c22e.

## How it showed, and its cause

Two small nodes of host b waited, drained, beside host a. All of a's nodes restarted. The small ones came into service meanwhile, and input then waited for their disks until a person drained them.
The check of [C111](C111-an-outage-let-a-small-host-in.md) took the only host from the nodes that served, and let anybody in if there were none.

## Fix

[One rule](../small-hosts.md) for which hosts serve. Waiting nodes stay out while nobody has room. Those that start meanwhile serve, and are drained when the large host is back.

## Tests

`test_a_reboot_of_the_whole_large_host_does_not_leave_the_small_one_in_service` in [test_small_host_losses.py](../../tests/storage/test_small_host_losses.py)

## Cost

All input lies on one host meanwhile.
