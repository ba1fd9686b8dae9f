# C86: One crash stops a punctual reader for a time that grows with another's absence

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of earlier leads, at d8f0b98b.

## How it showed, and its cause

### One crash stops a punctual reader for a time that grows with another's absence (U57)

- **Breaks** P12 and P120. It takes a reader that is away, and the crash of the node with state. No document says so.
- The state takes half a core. After 40 s of absence, the punctual reader waited for 19 s. With both there, it waited for 1.1 s. 2 of 2.
- **Cause:** `move_floor_with_state` in controller/progress/watermarks.rs takes snapshots only where all have confirmed.
- **Fix:** keep a second snapshot near the foremost reader.
- **Test:** `test_audit_replay.py`.

## Tests

- [test_a_crash_does_not_stop_the_punctual_reader_while_another_is_away](../../checks/finds/audit/test_audit_replay.py)
