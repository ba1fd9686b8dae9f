# B13: a deaf gateway wrote zeros for ever, while its standby heard everything

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on the clients.

With two slices, the active gateway of one got no packets. It kept up with the other slice by writing zeros, and its standby never took over. One pause also handed a slice to a deaf standby for good.

## Cause

A standby took over only when the acknowledged position stood still, and zeros kept it moving.

## Fix

No gateway sends zeros where another holds samples ([B22](B22-gateways-pool-samples.md)). Its notice also says whether it hears any digitiser, and a standby that does takes over from one that does not.

## Tests

`..._never_heard_its_digitisers` and `..._from_a_deaf_standby` in `tests/gateway/test_gateways.py`, and a unit test in `gateway/standby.rs`.

## Cost

That of B22.

## What was tried and failed

Nothing.

## Attacks

Four random runs with deaf, half deaf and lossy gateways stored every heap that any had been sent. For a deaf gateway whose standby cannot reach the nodes, see [B22](B22-gateways-pool-samples.md).
