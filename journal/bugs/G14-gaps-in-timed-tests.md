# G14: five timed tests had long gaps in one run, three of them with no switch

## Status

Open. No output was wrong or lost.

## How it showed

At d80ad6d, with nothing else running in the virtual machine. The same tests had passed twice shortly before, at 5e618ed.

| test | gap |
|---|--:|
| `bandpass`, with switches | 6.0 s |
| `bandpass` with no switch, `unfused` and under the corner turn | 2.5 and 0.56 s |
| large state in tight memory, with no switch | 0.54 s |
| a guest of unknown cost is added | 0.65 s |

## Cause

Not traced. The first four ran at about the same time, and their loads are fixed by the clock, so a host that slowed down would explain them.
The two changes in between, [C40](C40-room-for-input-that-had-come.md) and [E14](E14-called-off-plan-lost-its-stand-in.md), concern nearly full disks and switches that are called off. These tests should meet neither.
Minutes later the `bandpass` tests still failed, also with their folders in memory. So did their controls with a build from before the last change to C40.

## Fix

None. If the host is the cause, the tests must set their load by what the cores can do at the time.

## Tests

Those in `state/test_held_tokens.py`, the control in `state/test_large_state.py`, and `test_adding_a_guest_does_not_stall_the_host` in `switches/test_guest_stalls.py`, all under `tests/regressions`.
They are unchanged, and marked as open. **While they are marked, they cannot catch a return of E5 or E8.**

## Cost

None.

## What was tried and failed

Data folders in memory did not cure it.
