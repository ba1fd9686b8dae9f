# A411: After a give-up, the flags still said that the lost samples had arrived

## Who found it

A review of 572a65b0, whose manual stated it as a limit.

## How it showed, and its cause

The samples were withheld, and their flags, which lay on other nodes, were delivered as ones. The leader knew nothing of flags.

## Fix

The commit that gives up frames of samples gives up the frames of [their flags](../pairs-of-flags.md) too. Only clients know the form of a slice's record, so the controller is given the function that names them.

## Tests

[test_after_lost_input.py](../../tests/gateway/test_after_lost_input.py)

## Cost

Flags that a node still has are given up, also those of other antennas that share their source. A flag for a stretch that began before the floor stays.
