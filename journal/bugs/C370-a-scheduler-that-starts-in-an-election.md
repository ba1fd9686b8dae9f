# C370: A scheduler that starts while the control store does not answer gives up at once

## Who found it

The scene `schedule` of the outside check, with seed 371020 on 572a65b0. The scheduler was started again just as one member of etcd was cut off.

## How it shows, and its cause

It exited with status 1 and "the control store does not answer" within about three seconds. Other commands wait while the store hangs. Nothing was changed, and the next start finished the night.

`status` is the one request that is answered meanwhile, as unconfirmed. `Scheduler._status` raised `Unreachable` for that. The scheduler's threads tried again, but `_begin` did not.

## The fix

`_begin` waits for a confirmed answer.

## Tests

[test_start_in_an_outage.py](../../tests/night/test_start_in_an_outage.py)
