# Twins at the gateway

The manual listed many limits of the gateway, and some let a wrong sample through by default. Each was tried again. One may stay only if it has *twins*: two situations that give a receiver the same packets at the same times, and need opposite answers.

Those that had none were mended: [A406](bugs/A406-a-clock-one-heap-ahead.md), [A409](bugs/A409-a-clock-that-an-election-forgot.md), [A413](bugs/A413-the-first-votes.md) and [B424](bugs/B424-heaps-of-over-four-seconds.md).
These are left. [twins.rs](../crates/gateway/tests/main/twins.rs) runs both situations of each, and checks that they are alike to the gateway.

| bug | one situation | its twin | what the gateway does |
|---|---|---|---|
| A406 | a right clock on a prompt path | a clock that is ahead, on a path that is as slow | believes both |
| A406 | a heap that is sent as it is sampled, and loses all but its start | a burst that is one heap ahead, and loses the same | believes both |
| A408 | right clocks, all delayed alike | one clock lags by as much, and only the others are delayed | believes both |
| A409 | a lone antenna with a right clock, before any majority | one whose clock has always lagged | believes both |
| A416 | with no `sample_rate`, a right clock | one that is ahead | refuses to start, unless `--trust-clocks` asks it to believe both |
| A416 | a sound heap whose second packet has no pointers | the halves of two heaps of one number ([spead.rs](../crates/formats/tests/main/spead.rs)) | salvages both, unless `--join-heaps` asks it to believe both |
| B423 | most antennas are delayed, and two are prompt | all are delayed, and two clocks have jumped ahead by as much | doubts both, once the delay has shown |
| B424 | an antenna whose path has a steady delay | one whose clock lags | doubts both |
| B427 | a gateway is killed with samples that no node has | they were never sent | flags both as missing. Only a standby helps |

Where one twin is the ordinary working of a telescope, as in the first four, to doubt it would store nothing. Where both are faults, the gateway doubts both, and the samples are in a dump's `.doubted` file.

Two more have no test of their own. A constant signal from a clock that has been put right has the very bytes of a copy of its early packets. And a copy of an early packet that a gateway never heard is a packet that came in time.
[A410](bugs/A410-heaps-that-name-no-antenna.md) has twins too, and there the default was changed.
