# B467: The trigger dropped a burst just before a withheld token

## Who found it

An independent test of the clients and connectors at 572a65b0.

## How it showed, and its cause

A burst with an `snr` of 150 that ended 60 spectra before a withheld token of events was never printed.

A burst in a token's last 128 spectra waits for the next token to judge it. The withheld token's zeros were read as events, and emptied that list.

## The fix

A withheld token is not read. What was left to it is returned as it was seen, as at a stream's end.

## Tests

`a_burst_that_was_left_to_a_withheld_token_is_returned` in [mod.rs](../../crates/client/src/candidates/mod.rs)
