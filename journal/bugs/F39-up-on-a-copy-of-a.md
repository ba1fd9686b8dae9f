# F39: `up` on a copy of a folder harmed the running cluster, and three smaller faults

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

- `up` on a copy removed a member of the original's etcd. The copy has the same addresses, and its members all seemed down.
- A node that was taken out by `switch --without` and `drain` got no work when it was put back, as the switch's list outlasted the drain.
- A node with an empty name kept new nodes out, since an empty name marks a free number in the roster.
- `POST /api/stop` with `[true]` discarded unread output, since serde reads a list as a struct. Some failures had no JSON.

## Fix

`up` refuses if the address of a member that it does not find is in use. A finished drain takes its nodes off that list. The node and the leader both refuse an empty name.
A body must be an object, and one layer puts axum's own refusals into JSON.

## Tests

[test_up_on_a_copy.py](../../tests/operating/test_up_on_a_copy.py), [test_adding_nodes.py](../../tests/operating/test_adding_nodes.py), [test_http_refusals.py](../../tests/operating/test_http_refusals.py)

## Cost

None is known.
