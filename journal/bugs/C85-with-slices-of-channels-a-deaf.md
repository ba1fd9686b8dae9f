# C85: With slices of channels, a deaf gateway is never taken over

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway, at d8f0b98b.

## How it showed, and its cause

### With slices of channels, a deaf gateway is never taken over

- **Kind:** other broken promise: P81, P210 and P214. **It takes:** one fault, with the slices of the F-engines' example.
- The active gateway hears nothing for 8 s, and stays active. Its standby supplied all its samples over the link. By reading, with no link the slice is zeros for ever, as in B13. 4 of 4.
- **Cause:** `ArrayClock::heard_by_active` (array-clock/src/lib.rs) is kept by antenna, for the whole input. The active gateways of other channels or polarisations keep it fresh.
- **Fix:** keep it for each slice.
- **Test:** `test_a_standby_of_a_slice_of_channels_...` in `test_gateway_slices.py`.

## Tests

- [test_a_standby_of_a_slice_of_channels_takes_over_from_a_deaf_gateway](../../checks/finds/gateway/test_gateway_slices.py)
