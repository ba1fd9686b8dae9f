# D13: a reader that lies about a trial has switches called off

## Status

Open. No output is wrong, lost or held up.

## How it showed

In the simulator, one of two readers reported that every new plan kept being late. The operator's switches were called off, although [security.md](../../docs/security.md#bad-callers)
says that a caller cannot harm those with another right. The tuner's switches are judged in the same way, and a best-effort reader counts like any other.

## Cause

[The trial](E7-slow-links.md) goes by the reader that has needed most help, and takes its word.

## Fix

None. `switch --stop-the-world`, a drain, a guest and the plan after the loss of a node cannot be called off.

## Tests

`a_reader_that_lies_about_its_trials_has_no_switch_called_off` in the simulator, marked as open.

## Cost

None.

## What was tried and failed

No code was tried. These were weighed, and each would let a slow plan stall an honest reader (P4), which is worse than the bug:

- **A vote of the readers.** Only one reader's output or slice may be late, and a liar can be many readers. Even a reader of the same slice is no witness: one that trails gets results that are already made, and passes any plan.
- **The nodes' work for the old plan.** A liar can ask for that work.
- **The nodes' timing of the new plan.** A reader that has had help cancels the late task, so a node sees it last only a few hundred milliseconds, as tasks of sound plans do. Nor does a node see the time on a reader's link.

No fix can be whole. A reader can take the new plan's answers slowly, or load its nodes with requests, and then every other process sees just what it would if that plan were too slow for an honest reader.
The right `read` can also stop the whole stream, by confirming nothing.
