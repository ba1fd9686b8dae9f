# C84: One controller of another release or cluster keeps the others from leading, or from being found

## Status

Open. The fixes that are suggested below are untried.

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

### One controller that cannot lead keeps all the others from leading

- **Kind.** Hang. P37, P40, P145, P153.
- **It takes** one controller that was left on the old release, as when its machine was off during the upgrade, under the shipped unit for systemd. It must then win one election.
- **What happens.** It is elected, refuses the store, exits, and is restarted after 1 s. It was elected 30 times in 30 s, and the two sound controllers never were.
- **Repeats.** 4 of 4.
- **Cause.** In `store/etcd.rs`, `await_vacancy` returns at once if the head names this controller. Each such election rewrites the head, so rivals never see it stand still for `TAKE_OVER_AFTER`, which is 2 s. `RestartSec` is 1.
  This build's `serve` also campaigns before it checks the format, the cluster version and the graph. So, by the code, it will do the same beside the next release.
- **Fix.** Let a rival take over from a name that has been elected again without a commit in between, which also cures the old release. Check the store before campaigning.
- **Test.** `test_operating_upgrades.py::test_a_controller_that_cannot_lead_lets_the_others_lead`

### A stranger at the first controller's address fails every new client, and stops fills

- **Kind.** Hang. P37, P57, P71, P93.
- **It takes** a standby that was left on the old release, or another cluster's controller on a dead controller's port.
- **What happens.** The other two controllers are sound, and one leads. Every `status` fails at once with "refused". The leader's own filler fails too, so a source that dies stays "absent, and not yet filled", and output stops.
  Sources and readers that had begun go on. By the code, a restarted source or reader fails as well, and so would a standby gateway's takeover.
- **Repeats.** 3 of 3, for each of four cases.
- **Cause.** `Contact::observe` in `client/src/driver.rs` takes the first refusal as final if no controller has been heard yet. Each source and consumer has a new `Driver`, which begins at the first address.
- **Fix.** Give up only when every listed controller has refused or cannot be reached.
- **Tests.** `test_operating_controllers.py`

## Tests

- [test_an_absent_source_is_filled_beside_a_stranger](../../checks/finds/operating/test_operating_controllers.py)
- [test_a_command_finds_the_leader_beyond_a_stranger](../../checks/finds/operating/test_operating_controllers.py)
- [test_a_controller_that_cannot_lead_lets_the_others_lead](../../checks/finds/operating/test_operating_upgrades.py)
