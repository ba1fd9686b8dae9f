# B78: `up` on a copy of a folder put the copy's nodes into the running cluster

## Who found it

An independent test of the operator's tools, at 86724841.

## How it showed, and its cause

A copy has the original's addresses. Without `--etcd`, `up` failed to start its controller, but left its other nodes running, and they took the original's input.
Deleting the copy then lost acknowledged input. The fix of [F39](F39-up-on-a-copy-of-a.md) had checked only the addresses of etcd.

## Fix

`up` starts nothing if the address of any process that it would start is in use.

An independent test at 9fe87465 ran `up` on a stopped folder and its copy together, and both found the addresses free. So while `up` runs, it holds an abstract socket that is named after the first controller's address.

## Tests

[test_up_on_a_copy.py](../../tests/operating/test_up_on_a_copy.py)

## Cost

A stranger on one node's port now keeps `up` from starting the others too. Speed was not measured.
