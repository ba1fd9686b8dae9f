# A77: Two gateways with one multicast group on different interfaces stored each other's samples

## Who found it

An independent test of the guards at d8f0b98b, and one of the first fix.

## How it showed, and its cause

Linux has `IP_MULTICAST_ALL` on by default, so a socket got its group from every interface on which any socket had joined it.
The first fix turned that and `IPV6_MULTICAST_ALL` off, but the latter tells only groups apart. An IPv6 group was also joined without the scope of its address.

## Fix

Both options are off for every socket of a gateway, also one on `0.0.0.0`. That of an IPv6 group is bound to the interface of the group's scope, or else of its route, and joins it there.

## Tests

[test_two_networks.py](../../tests/gateway/test_two_networks.py), [test_two_ipv6_networks.py](../../tests/gateway/test_two_ipv6_networks.py)

## Cost

IPv6 needs Linux 4.20, and its groups 5.7. Speed was not measured.
