# C74: the test of an eviction did not stage its case

## How it showed

`test_a_slow_guest_is_evicted_when_the_host_needs_room_for_a_table` failed in one of two runs of the whole suite on 1d295ddb, and in 4 of 12 in an independent audit at d8f0b98b. `set_table` succeeded, but `status` listed no eviction.

## Cause

The test was wrong. Its guest could reach a snapshot within the 5 s that the test waits. Old versions of the table then expired, so the update needed no eviction.

## Fix

The guest is 16 times slower, and the test has lost its mark.
