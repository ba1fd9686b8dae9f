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

No code was tried. A vote of the readers would leave an honest one stalled if only its output or slice is late, and a liar can be many readers.
Nor can the nodes bear a reader out by the work that they did for the old plan, since a liar can ask for that work. They would have to time the new plan's answers themselves.
