# F487: A gateway took calls on the network of the controller's first address, although that was silent

## Who found it

An independent comparison of 572a65b0 with other packages and the standards.

## How it showed, and its cause

The controller's name had an IPv6 address that was filtered. Gateways reached it over IPv4, but listened for each other on IPv6, so a standby had no link. The address came from the first route, and no call was made.

## Fix

It calls the controllers as every client does, and takes the local address of the first call that is answered.

## Tests

[test_host_names.py](../../tests/operating/test_host_names.py)

## Cost

One more connection at a gateway's start.
