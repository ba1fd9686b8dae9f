# C99: `retune etcd` under a wrong name removed a running member

## Who found it

An independent test of the control plane, at f4709bd. No release had it.

## How it showed, and its cause

One of three members had lost its disk, and its replacement was started under the name of a running one. Its guard removed that member, and etcd never had a majority again.
The fix of [C59](C59-etcd-member-waits-for-a-dead-one.md) had turned etcd's own check off, on the ground that only stopped members are removed. But the guard looked only at its own data folder.

## Fix

`EtcdMembers::readmit` fails if the member answers. It also waits until most of the other voters answer, since a member that it cannot reach may yet run.

## Tests

[test_a_replacement_that_is_started_under_the_name_of_a_running_member_does_not_remove_it](../../tests/control/test_etcd_members.py). A running member that is out of reach was not staged.

## Cost

A rejoin asks every member twice more, and waits up to 1 s each time for a frozen one. It must reach the client ports of most other voters.
