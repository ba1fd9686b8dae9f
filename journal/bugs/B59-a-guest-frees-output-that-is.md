# B59: A guest frees output that is held for the first subscription. Ending the only subscription frees nothing

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of live changes, at d8f0b98b.

## How it showed, and its cause

### A run with no subscription

- **Kind:** other broken promise, and lost output. **Takes:** plain use.
- **What happens.**
  - a. Unread output has filled the disks. `retune unsubscribe default` succeeds, but ingress stays held, now for "a first subscription". That breaks P77. clients.md says that `default` holds input until you unsubscribe it.
  - b. With no subscription, output is held for the first, and a plain `stop` refuses to discard it. Adding a best-effort guest frees all of it. That breaks P64.
- **Repeats:** 4 of 4 for a, and 3 of 3 for b.
- **Cause.** `highest_floor` asks `has_subscribers` of the whole run. The rule is meant, but the manual does not have it, and a guest's subscription switches it off for the host.
- **Fix.** Decide it for each output. Hold one that has never had a subscription, and free one whose last subscription was ended.
- **Tests:** `test_changes_last_subscription.py::test_ending_the_only_subscription_lets_the_stream_go_on` and `::test_a_guest_does_not_free_what_is_held_for_the_first_subscription`.

## Tests

- [test_a_guest_does_not_free_what_is_held_for_the_first_subscription](../../checks/finds/changes/test_changes_last_subscription.py)
- [test_ending_the_only_subscription_lets_the_stream_go_on](../../checks/finds/changes/test_changes_last_subscription.py)
