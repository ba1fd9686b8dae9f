# A514: A replay changed a guest's table at the wrong token

## Who found it

An independent test of changes to a running program at 572a65b0, on real processes.

## How it showed, and its cause

A guest has the rates of the streams that it reads, but its replay has those of its file. Only the first input's was checked.

## Fix

`guests.toml` has the rate of each input. A replay is refused if a stage that goes by the time has another, and the refusal says which `every` to state.

## Tests

- `test_a_guest_replays_only_with_the_rates_that_it_had` in [test_replayed_guests.py](../../tests/tables/test_replayed_guests.py)

## Cost

An older history needs `rates` for such a guest.
