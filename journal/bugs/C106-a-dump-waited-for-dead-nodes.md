# C106: `dump` did not return when the nodes were dead

## Who found it

An independent test, which saw it once.

## How it showed, and its cause

It had not returned after 170 s, and said nothing. An open retriever waited out any outage, although every command must end.

## Fix

The command fails, and names the nodes, once its sample has been [out of reach](../../docs/formats.md#dumps) for the client's patience. All other readers of stored input wait.

## Tests

[test_trigger_faults.py](../../tests/clients/test_trigger_faults.py)

## Cost

A `dump` no longer rides out the loss of all nodes, or of both copies, for over 15 s.
