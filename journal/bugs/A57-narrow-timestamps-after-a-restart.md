# A57: a gateway that had missed the descriptors placed 32-bit timestamps one wrap early

## Status

Fixed.

## How it showed

Found by an independent tester. A sender described its timestamps as `u32`, and they had wrapped. A restarted gateway salvaged its packets one wrap early, as believed, so `dump --salvage` had 88,000 wrong samples. With no descriptors for over half a wrap, the stream stored such samples as real.

## Cause

An immediate with no descriptor was taken to be as wide as its field.

## Fix

`Timestamp::resolve` unwraps such a timestamp at every width that it may have. If the results differ, the packet is a misfit: it is salvaged as it came, it has no vote on the clock, and the message names the cause.

## Tests

`test_narrow_timestamps_that_have_wrapped_are_not_placed_until_they_are_described` in `tests/gateway/test_described_items.py`, and `a_timestamp_of_unknown_width_is_taken_only_if_all_widths_agree` in `crates/gateway/tests/main/pieces.rs`.

## Cost

The stream has flagged zeros for such a sender until its descriptors come again.

## What was weighed

To take the width that lands nearest to the clock would be a guess: a wide counter that was reset looks the same. To pass widths among gateways, like refusals, would change messages and a file, and would not help the first gateway.
