# D432: A gateway on a multicast group took anybody's packets

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

With credentials and no `--senders`, all 32,768 samples of a stranger were stored as one antenna's, and flagged as real. Only other addresses than groups needed that option.

## Fix

A group needs it too. Without credentials a gateway takes only the packets of its own machine, so there it stays optional.

## Tests

[test_gateway_port.py](../../tests/gateway/test_gateway_port.py)

## Cost

One more option for gateways on groups.
