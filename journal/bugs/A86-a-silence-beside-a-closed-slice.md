# A86: With `--close`, a silence ends the stream before a closed slice's end

## Who found it

An independent test of the fix of [B53](B53-with-close-one-digitisers-stop-or.md), which caused it. The tests pass at d8f0b98b.

## How it showed, and its cause

It breaks P82 and P103, in plain use. A file with 409,600 samples of one antenna was fed with `--close`, and a gateway with `--close` had the other three. No sender said stop.

- The digitisers began 2 s after the gateway. By then it had closed its slice at 0, and had exited with status 0.
- The digitisers had a break of 2 s. The stream ended at 153,600.

The rest of the file was acknowledged but is never computed, and nobody hears the digitisers' later packets.
`Reporter::has_input_ended` asks only whether some slice has an end, and not where. `Ending` takes that for a stop from all senders, and never forgets it.

## Fix

Another slice's end counts as a stop only once this slice has reached it, with samples or with zeros.

## Tests

[test_beside_a_closed_slice.py](../../tests/gateway/test_beside_a_closed_slice.py), [test_ends_of_slices.py](../../tests/gateway/test_ends_of_slices.py), [stops.rs](../../crates/gateway/tests/main/stops.rs)

## Cost

A slice whose digitisers fall silent short of a fed slice's end, with no stop heap, stays open until a person closes it.
