# C81: `add`, `replace` and `set` are neither done nor refused

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, and one of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### The third `add` or `replace` hangs beside a slow reader

- **Kind:** hang. **Breaks:** P57, P169. **Takes:** plain use.
- **What happens.** A program with state has a punctual reader and a slow one. Two replacements are queued at once. The third is neither carried out nor refused in 40 s. The same goes for `add`.
  The manual promises a refusal with the reason after 15 s. `status` does not mention the request among what it waits for.
- **Repeats:** 7 of 7 for `add`, and 5 of 7 for `replace`. The test now makes up to six changes, and has failed 3 of 3 since.
- **Cause.** The oldest plan stays while the slow reader advances, and the middle one stays because it has a new guest (`Retirement::next`).
  `can_amend` in `controller/plans/amending.rs` is then false while the stream moves. `prepare_guest` returns "not yet" with no deadline, so the refusal of `too_many_plans` is never reached.
- **Elsewhere,** from the code: the waits for `has_lost_none` and `are_stored` in the same line have no deadline either.
- **Fix.** Refuse after `STALL_TIMEOUT`. Better, let a middle plan go if no reader needs it.
- **Test:** `test_changes_third_change_hangs.py::test_a_third_change_returns_beside_a_slow_reader`.

### `replace` hung if the nodes took over 250 ms to answer the leader

This part is fixed. The loop of polls went with [the fence](../fenced-ends.md), whose test uses such a link.

### P57

- one dead node of two
- `set` is neither done nor refused after 100 s. With all nodes dead, nor were `drain` and `switch` after 75 s, in one run.
- They wait for nodes with no limit. Refuse as the inventory poll does.
- `test_set_is_answered_when_one_of_two_nodes_is_dead`

## Tests

- [test_a_third_change_returns_beside_a_slow_reader](../../checks/finds/changes/test_changes_third_change_hangs.py)
- [test_set_is_answered_when_one_of_two_nodes_is_dead](../../checks/finds/operating/test_operating_commands.py)
