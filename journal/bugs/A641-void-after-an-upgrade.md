# A641: After the upgrade, a recording that had passed a loss had its later tokens declared void

## Who found it

An independent test of the mend of A261, before its release.

## How it showed

The provenance of a recording that went on listed exact tokens as void.

## The cause

A provenance of 572a65b0 does not say which losses it has heard of, and that counted as none.

## The fix

A new provenance says so from its start. One that does not is taken to be up to date.

## Tests

The case `passed` in [test_stored_events.py](../../tests/upgrades/test_stored_events.py).

## Cost

None.
