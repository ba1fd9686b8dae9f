# F40: Removing an output drops a pinned plan. A history drops a guest whose name comes again

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, and one of earlier leads, at d8f0b98b.

## How it showed, and its cause

### Removing an output throws away a pinned plan

- **Kind:** other broken promise. **Breaks:** P36. **Takes:** plain use.
- **What happens.** `tune pin` puts two stages on one node. One of the two outputs is removed. Within 10 s the other stage is dealt to the holders. The manual says only that a pinned plan gives way to a guest.
- **Repeats:** 3 of 3.
- **Cause.** `plan_retirement` in `controller/plans/amending.rs` searches for a new plan through `amended_plan`. `order_amendment` then turns the pinned target into `Target::Best`.
- **Fix.** For a retirement, keep the present plan without the retired stages.
- **Test:** `test_changes_pinned_plan.py::test_a_pinned_plan_outlasts_the_removal_of_another_output`.

### A followed history drops a guest whose name is used again (U10)

- **Breaks** P62. It takes a name that comes again after 300 replacements.
- The first guest's version leaves history.toml. Its file stays, with nothing to say where it acted. 2 of 2.
- **Cause, a guess:** crates/formats/src/history.rs knows versions only by name and position.
- **Fix:** add the guest's start to the key.
- **Test:** `test_audit_history.py`.

## Tests

- [test_a_history_keeps_a_guest_whose_name_is_used_again](../../checks/finds/audit/test_audit_history.py)
- [test_a_pinned_plan_outlasts_the_removal_of_another_output](../../checks/finds/changes/test_changes_pinned_plan.py)
