# F10: On 200 machines, a second run began 3.5 s late

Open. It is a part of [F10](F10-scale-never-reached.md). [Its first 200 frames went to 50 nodes](../tail-delay.md#what-is-left), where fresh nodes gave them to over 190. Restart the nodes of a large cluster between runs.

`the_first_frames_of_a_second_run_are_spread_over_the_nodes` in [the dealer's tests](../../crates/protocol/src/controller/ingest/dealer/tests.rs) stages it, but passes:
of 200 nodes with known times of 200 to 400 ms, 197 get a frame. So uneven processors alone are not the cause. With equal processors, and links that were timed at 100 to 300 ms a frame, 165 did. So old estimates of links do crowd the frames, though not as far as was seen.
