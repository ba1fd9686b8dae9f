# G14: five timed tests had long gaps in one run, three of them with no switch

## Status

Fixed. One failure was a real stall, [E15](E15-stand-in-behind-a-slow-guest.md). The others were tests that took a slow machine for a stall.

## How it showed

Found by the project's own timed tests.

At d80ad6d, with nothing else running in the virtual machine, but with much steal and iowait. The same tests had passed twice shortly before.

| test | gap |
|---|--:|
| `bandpass`, with switches | 6.0 s |
| `bandpass` with no switch, `unfused` and under the corner turn | 2.5 and 0.56 s |
| large state in tight memory, with no switch | 0.54 s |
| a guest of unknown cost is added | 0.65 s |

## Cause

- **`bandpass`.** Its load was fixed at 20 frames a second, and meant as half of what the cores can do. On a busy host the plans sustain about 25, even with their folders in memory, and the load writes 300 MB/s.
  A gap in that output is the time for 100 frames, so a cluster that is a tenth too slow for 5 s "stalls". The failure came back at once, at the same token, while other work kept the disk busy and a sync took 5 to 17 ms in place of 1.
- **Large state** runs at 80% of a speed that it measures once. Its failure did not come back. That the host slowed down afterwards is inferred: a core's speed here varies by half from one second to another.
- Neither could tell. Their only witness was a sleeper, which wakes on time on a slow or shared core. And when it was late, the test failed all the same.

## Fix

- The `bandpass` tests measure what their first plan sustains, and offer 60% of that, up to the 20 frames a second of before.
- Every timed test has a witness outside its process, [tests/witness.py](../../tests/witness.py). It notes when a core stands still, is stolen, runs other work or runs slowly, and when syncs are slow.
- Checks that depend on speed are made with `assert_in_time`, after those that do not. If such a check fails, and the machine fell short for a tenth of *every* gap that was too long, the test has no verdict.
  The summary says so under "NO VERDICT", with the evidence. Any other failure stands. No limit was raised, and nothing is run again.
- A timed test that could not stage its case, or whose failure has no particular time, has no verdict if the machine fell short at any time in it.

## Tests

The five have lost their marks. `tests/test_witness.py` checks what is excused and what is not.

With the fixes of E5 and E6 undone, three timed tests failed with stalls of 1.4 to 2.3 s, and none was excused. The tests of E11, E15 and F11 failed likewise without their fixes. One failure of E15 was excused, by a noisier form of the witness.
With two busy loops added to each core in mid-run, the `bandpass` control had a gap of 6.5 s and no verdict. So had one test by chance, when syncs took up to 0.7 s.

## Cost

A stall that happens only while the machine falls short goes unjudged. The witness takes a few percent of a core. It does not see what a first touch of memory costs, which here is 40 times more if the host has taken the page back.

## What was tried and failed

Data folders in memory did not cure it.
