# C486: A gateway's default buffer ignored its control group

## Who found it

An independent comparison of 572a65b0 with other packages and the standards.

## How it showed, and its cause

In a group of 512 MiB it took 839 MiB while the nodes stood still. The least size of 1 GiB was applied after the limit, and the memory that is touched at the start heeded none.

## Fix

The limit is applied last, to both.

## Tests

[test_containers.py](../../tests/operating/test_containers.py)

## Cost

Under 6 GiB of memory the default buffer is smaller, as the manual always said.
