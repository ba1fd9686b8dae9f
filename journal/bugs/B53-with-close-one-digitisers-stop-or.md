# B53: With `--close`, one digitiser's stop or a deaf standby ends the run. Later acknowledged samples are out of reach

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway, at d8f0b98b.

## How it showed, and its cause

### With `--close`, one slice's digitiser ends the whole run, and the other slices' samples are then out of reach

- **Kind:** lost data. It breaks P103, P82 and P100. gateway.md says that the input ends "once all digitisers are silent".
- **It takes:** one digitiser that says stop and restarts, and a gateway of its own, as in the example of layouts.md.
- **(a)** That gateway closes its slice within a second, although three of four antennas never pause. The readers end, for good. With one gateway for all four, the run goes on.
- **(b)** The other slices' gateways go on. The cluster acknowledges their samples beyond the end. They count those as real, salvage nothing, and exit with status 0.
  No output has those samples. A dump that begins among them fails with "the stream has ended after N tokens", 10 times of 10. The nodes still hold them:
  a dump that begins before the end got them 10 times of 10 in one run, and failed in another. (b) also follows a plain `feed --close` of one slice.
- **Repeats:** (a) 4 of 4, (b) 4 of 4.
- **Cause:** (a) `Ending::have_senders_stopped` (gateway/src/ending.rs) looks only at its own socket. (b) A source fails with `Ended` only at the admission limit
  (protocol/src/client/source/mark.rs), and an active gateway never looks at the input's end. `Retriever::take` (protocol/src/client/retriever.rs) refuses tokens beyond the end only if they have not come yet, which is a race.
- **Fix:** close only once the array's `front` has stopped too. Have a gateway salvage all from the input's end on, and exit. Let a dump of a slice reach what that slice has stored.
- **Tests:** `test_one_digitisers_stop_...` and `test_samples_that_are_heard_after_another_slices_end_...` in `test_gateway_slices.py`.

### A standby with `--close` can stop listening for good, and close the stream much later

- **Kind:** the run ends for good. It breaks P212, P81 and P103. **It takes:** three faults.
- One digitiser says stop, and the standby then hears nothing for 6.5 s. All four digitisers then send to both gateways again. The standby reads no more packets, and stays a standby.
  When the active gateway is killed, it takes over and closes the stream. 4 of 4.
- **Cause:** `Ending::advance` (gateway/src/ending.rs) ends the listening of a standby too, and nothing takes that back.
- **Fix:** let a standby end only when the stream has ended, or on a signal.
- **Test:** `test_a_standby_that_was_deaf_after_a_stop_heap_...` in `test_gateway_restarts.py`.

## Tests

- [test_a_standby_that_was_deaf_after_a_stop_heap_does_not_close_the_stream_later](../../checks/finds/gateway/test_gateway_restarts.py)
- [test_samples_that_are_heard_after_another_slices_end_can_be_dumped_or_are_salvaged](../../checks/finds/gateway/test_gateway_slices.py)
- [test_one_digitisers_stop_does_not_end_the_stream_while_other_slices_hear_theirs](../../checks/finds/gateway/test_gateway_slices.py)
