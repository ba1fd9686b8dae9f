# F45: A machine whose clock was reset could not use its credentials

## Who found it

An independent test of the guards, at d8f0b98b.

## How it showed, and its cause

A client whose clock said 1970 was refused. Certificates begin in 1975, and rustls checks that.

## Fix

Certificates are checked against a time that is never before 2000, so those that exist already work too.

## Tests

[test_reset_clock.py](../../tests/security/test_reset_clock.py)

## Cost

None is known.
