# C38: a reader behind one slow link with a long queue gets only a part of what it could carry

## Status

Fixed. Nothing was lost, and no answer was wrong. It is what [C8](C8-slow-links.md) left.

## How it showed

Found by [the outside check](../promise-check.md).

In the outside check's scene `slow_link`, with `victim=plain`: three nodes share one link of 4 kB/s to a reader, which got nothing for 60 s in two runs of six.
With a relay that has one queue for all nodes, a reader got 1 of 40 frames in 40 s, where the link could carry all in 20 s.

## Cause

Progress was judged for each node alone (`uplink/peers.rs`). While one node's answers filled the queue, no byte came from another. After 200 ms the reader asked for all of that one's work elsewhere, and after 4 s it hung up and asked again.
What had been sent still had to cross, so the queue grew, and the new connection was hung up on in turn. `ss` showed closed connections with tens of kilobytes each to send, and a queue of 16 to 22 s.

It takes a queue of over 4 s that several nodes share. The tests of C8 give each connection a link of its own.

There was a second cause. A request stands at all three candidates of a frame, and a reader cancels it only once it has the answer. If that took over 800 ms,
the next candidate made and sent the answer too (`ANSWER_TIMEOUT` in `node/work/takeover.rs`).

Three more remained after that. A first holder makes an answer again 800 ms after another has taken it over and finished it. A reader that has waited 2 s turns to the next candidate,
although the answer is in its queue. And two candidates may both finish a task that is late.

## Fix

A client blames a node only for what its own link does not explain (`uplink/downlink.rs`).

- It does not hang up while answers still come, from any node, to requests that are older than its unanswered ping, or while a long message gets further. Those are finite, and an answer to a newer request excuses nothing.
- When a ping is 100 ms old, it pings three other nodes as *witnesses*. The node counts as silent only once one of them has answered, or nothing has come for a second.

A candidate that has heard that another has the result now leaves it at that, unless somebody relies on it first of all. If that other fails, whoever asked turns to the next.

An answer that may be a second copy is only [offered](../granted-answers.md). The offer queues behind the first copy, so the reader has its answer by then, and grants nothing.
Two nodes that finish within one message's delay of each other can still both send a small answer.

## Tests

`a_reader_gets_its_output_although_answers_wait_behind_those_of_other_nodes` in the simulator's `slow_links.rs`, whose nodes can now share a queue. Output that crosses in 20 s took 29 s on average, and takes 21 s.
With a queue of 40 s the old code broke a promise. Two unit tests in `uplink/peers.rs` also fail without the fix. The outside check's scene held in two runs, one with the seed that had failed.

`a_reader_keeps_up_with_a_stream_that_...` there took 208 s for a stream of 80 s before the second cause was removed, and must take under 96 s.

`a_reader_keeps_up_although_the_tasks_of_a_slow_node_...` took 197 s for such a stream before answers were offered, and takes 83 s.

The test with the first one's name in `tests/clients/test_slow_client_link.py` allows for two copies, and now takes 21 s. On starved cores it failed in 4 runs of 23, with 24 to 36 of its 40 frames.
There the first answers took over 800 ms to make, so copies got in between them. Without the second cause it passed 8 runs of 8 on crowded cores, but took 21 to 37 s for output that crosses in 20 s.

A source whose small blocks share one slow link to several nodes was not run. Neither was a queue of over 30 s on real connections, where a message that stands still for so long ends its connection.

## Cost

A few more pings. If none of the witnesses answers, a client turns to others after 1 s and not 200 ms. While the stream flows, it hangs up on a node that is cut off later, by the time that its standing requests take to be answered.

A result that is slow to leave a node which still answers pings is no longer made again by another after 800 ms. Of the timed tests, only those of slow links and of gateways were run with that change, and they pass.

## What was tried and failed

The first rule alone left a mean of about 30 s in the simulator, since copies got ahead of first answers. To hold back hedged requests too made almost no difference, and was dropped.

A candidate that knows that another has the result can first ask the reader whether it still lacks it. That question queues behind the answer, so it needs no timeout.
With one new message for this, the marked simulator test took 87 s and passed. On starved cores the real one took 25 to 42 s in eight runs, against 28 to 41 s in four without it, so it would keep its mark.
It was left out at the time, since it shifts the simulator's timings, and only 80 of those 209 tests were run with it. They passed.

## Attacks

Nothing broke. Nodes were paused for 2.5 s under a stream of 20 frames a second, three times for each case. The longest gap in output was 0.22 s with one node of three, 0.32 s with one of six, 1.06 s with two and 1.35 s with four.
The gaps of a second fit the source's wait for copies on two hung nodes, which this fix does not touch. The old code was not run beside it.

The timed tests of node faults, slow links and changes of leader pass on three crowded cores. `test_a_program_with_many_states_survives_...` had no verdict there, and those of `test_drain_stalls.py` need more cores.

By reading, and left: long messages that follow each other without a break put off a hang-up for as long as they last, at a source too. The node counts as silent all the same, so its work goes elsewhere.

The second cause's mend was attacked by reading. No output waits for ever on it alone, since a reader that turns to a candidate makes that one take the task, at once or after 800 ms.

Broken and mended: the tasks that stood by for a paused reader filled the 64 that a node contests, so it no longer relieved a slow node for the other readers. That takes a pause during a backlog,
since only frames that are dealt are asked for. At 100 frames a second the longest gap in output was 0.34 to 0.38 s, against 0.14 s before that mend.
Tasks whose result another has had for 800 ms no longer count among the 64, and the gap is 0.13 to 0.16 s. `what_a_paused_reader_has_asked_for_...` in the simulator's `dealing.rs` demands under 0.3 s. Its scenario was run without the change, and gave those gaps.
Of the other simulator tests, only those of `dealing.rs` and `slow_links.rs` and eleven more were run with it.

Left, and older than that mend: a task that is done before its holder has bid for it is not announced, so the other candidates still count it. At 200 frames a second the gap is about 0.35 s with either mend or neither.
To pass over those too, once the foremost reader has, made it 0.16 s. It was left out, since it would shift the timings of other runs with two readers.
