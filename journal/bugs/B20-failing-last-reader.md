# B20: a guest's fault halted the whole run if the guest was an input's last reader

## Status

Fixed.

## How it showed

Found by the review of a789985, in its part on computed values and their handover.

A guest was to replace the host's output, whose removal was set far ahead, or it had taken over one of two inputs. When it failed, the run halted, and the readers of other outputs got its fault.

## Cause

A guest's fault is cured by removing its outputs. That went through the check that every input keeps an output, and a refusal halted the run.

## Fix

The check is for operators only. Three more things follow from an input with no reader:

- The check refuses only a removal that takes an input's last output itself. Otherwise nothing could be removed after such a fault.
- A guest that hangs can be discarded although it is an input's last reader, if any other output goes on.
- If no output at all is left, the floor stops at the last removal. So the input is kept for another guest, and is not freed unread. `status` says so, and a plain `stop` refuses.

## Tests

The simulator now has guests that fail. In `a_guest_that_fails_harms_only_itself_even_as_the_last_reader_of_an_input` in `crates/sim/tests/main/names.rs` the run halted without the fix.
On real processes: `tests/guests/test_failing_guest.py`.

## Cost

With no output left, the disks fill and ingress stops until a guest is added or the run is stopped with `--discard-unread`. While other outputs go on, an input that has no reader is freed with the rest.

## What was tried and failed

Nothing.

## Attacks

- **A plain `stop` discarded the input that was kept,** since no output of it was unread. It now refuses, and says how many tokens there are.
  `test_the_input_is_kept_for_another_guest_if_a_fault_leaves_no_output` failed without that.
- A guest that hangs was discarded as the last reader of an input, and another took over from the host's end. That held, and is now a test in `tests/guests/test_guest_programs.py`.
- 32 fresh seeds of the scenario, with 18 guests that failed, broke no promise.
- A plain `stop` still refused after the controller had restarted and a node was lost, after more input and a close, and when the guest's only reader was best-effort.

The simulator's test has twice its first seeds, and asks for twice the failed last readers. It asks for 30 failed guests and not 40, since its 64 seeds have only 38.
