# F49: A follower whose folder was moved did not note its subscription again

## Who found it

An independent test of the operator's tools at 86724841.

## How it showed, and its cause

It made the folder anew without the file `subscription`. A restart would then take another name, and leave the old subscription to hold versions for good.

## Fix

Each save writes that file if it is missing.

## Tests

`test_a_follower_names_its_subscription_again_if_that_file_is_moved` in [test_followers.py](../../tests/tables/test_followers.py)
