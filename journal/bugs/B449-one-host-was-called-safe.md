# B449: Copies on one host were called safe

## Who found it

An independent test of the operator's commands at 572a65b0.

## How it showed

Of three hosts, one died. The small one was drained with no person, and freed its copies. `status` was all clear, so no alert could fire. The loss of the large host then cost all input.

## The cause

With one host in service the rule of two hosts is waived, and two copies there counted as two, whatever had taken the other hosts away.

## The fix

While another host is down or [awaits room](../small-hosts.md), the blocks of the one that serves count as single. A node that awaits room lets no copy go before the floor has passed it.

## Tests

[test_small_host_losses.py](../../tests/storage/test_small_host_losses.py)

## Cost

The alert fires until the other hosts are back, drained or forgotten. The stream still goes on with one host.
