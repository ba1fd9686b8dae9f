# F47: A follower of the history could not go back to d8f0b98b

## Who found it

An independent test of upgrades at 86724841.

## How it showed, and its cause

Once a run had a guest with a table, the old `tables --save --follow` ended with "unknown field `guest`". The fix of [A79](A79-replay-of-a-replacement.md) had put the guests in `history.toml`.

## Fix

They are listed in `guests.toml`, which is written first and names its run.

## Tests

`guests_are_kept_beside_the_list_of_versions` in [history.rs](../../crates/formats/src/history.rs)
