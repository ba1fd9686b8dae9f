# A77: Two gateways with one multicast group on different interfaces stored each other's samples

## Who found it

An independent test of the guards at d8f0b98b.

## How it showed, and its cause

Linux has `IP_MULTICAST_ALL` on by default, so a socket got its group from every interface on which any socket had joined it.

## Fix

The gateway turns that off, and `IPV6_MULTICAST_ALL` too. Only IPv4 is tested. IPv6 groups still ignore `--interface`.

## Tests

[test_two_networks.py](../../tests/gateway/test_two_networks.py)

## Cost

IPv6 groups need Linux 4.20. Speed was not measured.
