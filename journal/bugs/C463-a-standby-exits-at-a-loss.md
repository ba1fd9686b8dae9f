# C463: A standby exited if input was missing as it took over

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

The active gateway died with two nodes, which came back empty. The standby's opening was refused, and it stood by again only if it had been deposed or got no answer. Nobody heard the digitisers from then on.

## Fix

It stands by after any refusal that will pass, says why once, and tries again. So does a gateway that starts then.

## Tests

[test_after_lost_input.py](../../tests/gateway/test_after_lost_input.py)

## Cost

None.
