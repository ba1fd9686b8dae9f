# A test command of twenty minutes

CI took 46 to 49 minutes on 32 cores, and two of five landings were refused after commits that no full run had seen.
Its steps ran one after another, although tests of real processes mostly wait: the untimed Python tests kept 0.4 cores busy each, and the timed ones 1.4 of their six.

## What was done

| change | why |
|---|---|
| One untimed Python test for each core, longest first | They were 9,757 s in sum, on ten workers. |
| The simulator and the compiler run at low priority beside them | The simulator's 11,000 core-seconds fit in what the waiting tests leave. |
| Tools are fetched during the build | |
| `CARGO_INCREMENTAL=0` | An incremental build has 256 units of code, and a profile of the simulator showed small functions that were not inlined. It also wrote 5 GB. |
| Timed tests take four cores, or six if they pin nodes or run the harness | Each waits for cores of its own, so eight run at once where five did. |

The changes were not timed one by one, since each run takes the whole machine. Together, from a clean clone of 56b65003 on 32 cores, they gave **22 min 55 s, which misses the aim of 20.**
Other tests ran on the machine during the first minutes, and the tools of the system were installed already.

| job | from, s | to, s |
|---|--:|--:|
| Build | 0 | 237 |
| Rust tests on real clocks | 237 | 440 |
| The Python package | 237 | 400 |
| Untimed Python tests | 440 | 809 |
| Lints and docs | 440 | 607 |
| The simulator and the other Rust tests | 237 | 959 |
| Timed Python tests | 959 | 1,367 |

A later run at 346d8543 took 20 min 52 s, with the lints beside the build and no debug information. Its build ended at 172 s, the simulator at 840, and the timed tests at 1,252.

A run at e1cb0bbc took 20 min 7 s: the build ended at 156 s, the simulator at 790, and the timed tests at 1,201. Two things bounded its first 790 s.

- Processor time. The run took 25,100 core-seconds, of which the timed tests have about 3,000. So 28 of the 32 cores were busy.
- A chain. The Rust tests on real clocks took 193 s, and the untimed Python tests began only then, and ended at 718 s.

| change | what it gains alone |
|---|---|
| The simulator's tests use mimalloc, and four crates without `unsafe` have no debug checks of the standard library. Overflows still panic. | The same seeds, with the same digest: 15.0 core-seconds became 12.9, and others 8.4 became 7.8. The two were not timed apart. |
| A few functions of `graph` are inlined, and `scramble` builds its stretches in place | 12.1 µs for an event became 11.1, in one run of seeds that differed a little |
| The Python package is built with the tests' features. Three libraries had other features without the tests, and a dozen of our crates depend on them. | 94 s became 56, on a crowded machine |
| The untimed Python tests start once the package is built, beside the Rust tests on real clocks | Not timed. The chain loses the 193 s of the latter, less the package's time. |
| Long tests with one thread start early, and Clippy does not optimise C | Not timed |

**No run on a quiet machine has timed these together.** The one run with them, at d2fc5b8f, shared the machine with other work, which left the simulator about three cores for its first ten minutes.
In it the Rust tests on real clocks and the untimed Python tests all passed side by side. The sums above suggest 18 to 19 minutes.

These gained nothing, or were left:

- Another order of the timed tests. They reserve about 11,400 core-seconds, which is 355 s of the machine, and take 411. In a replay of their times, the widest first gave 378 to 392 s, and the longest first 379 to 396.
- Three cores for the light timed tests would gain about 35 s. It could not be tried on a quiet machine.
- A profile of 62 untimed Python tests was flat. The most was 8%, for the kernel's clearing of pages.
- Some tests of the scale model spend 85% of their time on the digests of blocks, which a jury needs.

Not done: running the simulator at idle priority beside the timed tests. It would hide five minutes, but the witness would have to overlook that work, and could not tell what it costs in shared caches.
The simulator's profile is flat: `memmove` has 9%, and nothing else over 3%.

## The witness

It took "other work" to be the cores' busy time, less that of the test's processes. Two things left the test's account.

- When a process namespace ends, the system reaps its processes without adding their time to any parent. The test's sum then fell by all that they had ever used, which read as 25 to 128 cores of other work.
  A failure with no particular time is excused by any shortfall, so a hang in a scene of `checks/outside` had no verdict, and CI passed.
- A daemon, as `retune up` starts, became a child of process 1.

The witness now adopts orphans, and judges no interval in which one of the test's processes has ended. That errs towards failing a test.
A scene that hangs or crashes is a plain failure, and its test demands that the promise was exercised and kept, where it had only demanded that it was not broken.

That paid at once. A change of the test kit left `checks/outside` unable to import a module. Its exit status was 1, which all three tests had accepted as a verdict.

A control group would give an exact account, but needs root, and differs between v1 and v2.

## The test that took 146 s

`test_set_is_not_refused_while_its_upload_advances` seemed to use 146 s of its limit of 150. That was a wrong guess: its `submit` took 76 s over the same slow link, and the `set`, which the limit is for, took 70.
The two are now separate tests with the same limits, which run side by side.

## Eased tests

| test | now |
|---|---|
| C77's test, `test_beliefs.py`, `is_accepted`, the signal in the gateway's `scripted.rs` | Their first forms are back. |
| `test_slow_programs.py` | It also runs in its first form, which counts all threads, as a timed test. |
| The simulator's `AtMostOnce` | A late copy of a request that a node carried is judged as its author's. |
| The size of a slice's log of files | A unit test has the first limits again. |
| `test_kurtosis.py`, `test_replacement_stalls.py` | **Still eased.** They wait for the mends of G8 and E20. |
| `a_snapshot_does_not_retire_…` | **Still** proves its case only with a leader that keeps slow nodes. |

## Leads from the first runs

| what was seen | what is known |
|---|---|
| The scene `gone_back` of `checks/outside` reports P46 and P132 as broken | The scene was wrong. Its controller had been given a mirror, which mended the store that the scene puts back. It has none now. |
| `slow_guest`, seed 65500: the sound guest is evicted with the slow ones (P127) | In 3 of 10 runs, and in 3 of 9 at c374c22e. Not traced. |
| `busy_plan`, seed 65502: "the cores cannot carry even the present plan" | Also at c374c22e. Both were development builds. One run also broke P141, with a delay that rose from 1.05 to 1.78 s. |
| `crawler`, seed 65498: a slow node cost 5.1 s against 2.5 for a dead one (P128) | Only on a crowded machine. It passed on six free cores. |
| `test_a_start_waits_for_the_newer_copy_while_it_hangs` failed once, at a load of 300 | Its controller began 12 s late, so it never had to wait. The cause of that delay was not found. |

The other 60 scenes that ran broke no promise. They ran on a crowded machine, on a build from before the fixes of A126 to A143 and B106.
