# C105: With no controller, the trigger stopped after its next candidate

## Who found it

An independent test of the clients.

## How it showed, and its cause

It printed one of seven bursts after the controller was killed. After each candidate it waited until its confirmation was durable, only so that a restart would repeat less.

## Fix

It asks for that, and does not wait.

## Tests

[test_trigger_faults.py](../../tests/clients/test_trigger_faults.py)

## Cost

A kill just after a candidate is a little likelier to repeat earlier ones.
