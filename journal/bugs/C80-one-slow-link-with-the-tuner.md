# C80: One slow link with the tuner off, or one slow disk, stops a program with state

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of earlier leads, and one of storage, at d8f0b98b.

## How it showed, and its cause

### With the tuner off, one slow link stops the stream (U14)

- **Breaks** P12, P36 and P39. It takes one slow link under a node with state. This is C70, which is listed as fixed.
- 45 s after the fault, 0 or 1 of 200 outputs came in 20 s. `status` said that the disks were full. 3 of 3.
- **Cause:** only the tuner takes shards from a node that crawls (controller/plans/tuning.rs).
- **Fix:** treat such a node as lost, whether or not the tuner is paused. T2 in TESTS.md looks like the same mistake for a slow processor.
- **Test:** `test_audit_slow_link.py`, 80 s.

### One disk that reads slowly makes a program with state crawl

- **Kind.** Other broken promise.
- **Promises.** P12, P38, P128, P180.
- **It takes** one ordinary fault. One node of four needs a second for each read, while a backlog lies on the disks.
- **What happens.** Output falls to one or two frames a second for long stretches. With that node dead, 800 frames came in under 2 s. With it slow, 176 came in 40 s. At half a second a read, 288 came.
  `status` names no disk. It blames nobody, or the processors. A program without state took 6 s.
- **Repeats.** 5 of 5.
- **Cause, from reading.** No read takes the 2 s after which `DiskHealth` speaks up, and the node answers pings.
  `Puller::tick` (`agent/pull/mod.rs`) never hedges input that the node itself holds, and hedges other input only within a budget of 8% of the answers. `disk_busy` counts only writes, so the tuner sees no slow disk.
- **Suggested fix, untried.** Have a holder whose queue of reads is long pass the request to its partner. Report the time of reads too.
- **Test.** `test_storage_slow_reads.py`.

## Tests

- [test_output_keeps_up_beside_a_slow_link_with_the_tuner_off](../../checks/finds/audit/test_audit_slow_link.py)
- [test_a_disk_that_reads_slowly_does_not_make_output_crawl](../../checks/finds/storage/test_storage_slow_reads.py)
