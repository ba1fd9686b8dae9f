# B53: With `--close`, one digitiser's stop or a deaf standby ended the run

## Who found it

An independent test of the gateway at d8f0b98b.

## How it showed, and its cause

A gateway judged the end by its own socket. So a digitiser with a gateway of its own ended the whole run when it restarted. A standby that was deaf after a stop gave up listening for good, and closed the stream when it took over.
The other slices' samples beyond that end were acknowledged, but a dump of them was refused unless the nodes' answer happened to come first.

## Fix

Only the active gateway stops listening, and only after a reply of the controller. A stop is forgotten if the array's front goes on. The gateway of one of several slices cannot know who else has said stop, so it waits until the front has stood still for 5 s, or another slice has ended.
A dump that reaches beyond the end asks how much its slice has stored.

It was suggested that gateways exit once another slice has ended. They go on instead, since that keeps more samples.

## Tests

[test_ends_of_slices.py](../../tests/gateway/test_ends_of_slices.py), [stops.rs](../../crates/gateway/tests/main/stops.rs)

## Cost

An input of several slices closes 5 s later. Speed was not measured.
