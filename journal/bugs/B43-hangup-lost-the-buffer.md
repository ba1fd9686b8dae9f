# B43: a closed terminal lost a gateway's buffer

## Status

Fixed.

## How it showed

Found by an independent tester. SIGHUP ended a gateway as a kill does, so what it held was neither stored nor salvaged.

## Cause

Only SIGINT and SIGTERM had handlers.

## Fix

SIGHUP stops a gateway as SIGTERM does, unless it was ignored at the start, as under `nohup`. It never counts as the second signal, which gives up on the cluster,
because the shell and the kernel may each send one.

## Tests

`tests/gateway/test_hangup.py`.
