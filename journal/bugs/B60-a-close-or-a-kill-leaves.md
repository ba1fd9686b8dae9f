# B60: A close or a kill leaves acknowledged samples without their flags

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the gateway, and one of file formats, at d8f0b98b.

## How it showed, and its cause

### The documented end of a VDIF stream leaves acknowledged samples without flags

- **Kind:** lost output. It breaks P80 and P29. **It takes:** plain use. layouts.md says to "close the input with `retune feed --close`".
- If the gateway still runs, it stands by and exits with status 0. The flags that were still to come are never written. A reader of the flags waits.
  Once `arrived` is closed too, it ends short: by 4,096 to 20,480 tokens in the test. The gateway has counted those samples as real, and has not salvaged them. 4 of 4.
- **Cause:** `Gateway::observe` (gateway/src/gateway.rs) takes nothing over once the samples have ended. `complete_flags` (client/src/gateway/mend.rs) runs only for a fill.
- **Fix:** have `feed --close` complete and close the flags that the slice's note names.
- **Test:** `test_closing_a_live_vdif_stream_...` in `test_gateway_beside_feed.py`. One close showed it 4 times of 5, so the test tries five.

### A killed feed never sends its last flags
P83, P37. One kill near the end of a VDIF or GUPPI feed with no `--close`.
The repeat is refused as "fed already", with for example 165 of 203 rows of flags stored. The next file is refused too, since the flags end early.
Of kills just after the last sample's acknowledgement, that happened in 2 of 10 on plain loopback, and in 14 of 20 with 20 to 50 ms to the nodes.
Cause: `feed/mod.rs`, `Feed::run`, marks the file finished while `FlagFeed::run` is still sending. Fix: mark it after both.
`test_a_feed_that_is_killed_before_its_last_flags_goes_on`

### A bare `feed --close` leaves the flags open
P29, P7. Plain use: it is what the refusal of a repeated feed advises.
After `feed x --from x.vdif` and `feed x --close`, a reader of the flags' output gets 20 of 23 tokens, and does not end. The user must also close `arrived`, which the manual does not say.
Cause: the early return in `cli/src/commands/feed.rs`. Fix: close the flags that cover the slice too.
`test_a_bare_close_ends_a_stream_whose_flags_feed_has_made`

## Tests

- [test_a_feed_that_is_killed_before_its_last_flags_goes_on](../../checks/finds/files/test_files_flags.py)
- [test_a_bare_close_ends_a_stream_whose_flags_feed_has_made](../../checks/finds/files/test_files_flags.py)
- [test_closing_a_live_vdif_stream_leaves_no_sample_without_its_flag](../../checks/finds/gateway/test_gateway_beside_feed.py)
