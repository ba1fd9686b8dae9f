# C132: A name's second address was never tried

## Who found it

An independent test of name servers, containers and Slurm at c374c22e.

## How it showed, and its cause

A controller's name had two addresses, and the first dropped packets, as where IPv6 is filtered. A node had not joined in 40 s. It tried the addresses in turn with no limit for one, and each new dial began with the first.

## Fix

The tries start 250 ms apart and run side by side, with IPv6 and IPv4 in turn, as in RFC 8305. Links, calls to etcd and calls between its guards all connect in that way.
`hyper-util` has the same, but cannot set the congestion control before it connects, which our links need.

A gateway still takes the address that it offers to its standby from the first of the controller's addresses that has a route.

## Tests

[test_host_names.py](../../tests/operating/test_host_names.py)

## Cost

Such a dial takes 250 ms longer than one whose first address answers.
