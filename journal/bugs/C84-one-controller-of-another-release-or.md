# C84: One controller of another release or cluster keeps the others from leading, or from being found

## Who found it

An independent test of the operator's tools, at d8f0b98b.

## How it showed, and its cause

A controller of the old release was elected, refused the store, exited, and was restarted after 1 s, 30 times in 30 s. Each election rewrote the head in etcd, so its rivals never saw that stand still for 2 s.

A stranger at the first controller's address failed every new client, and the leader's filler too. Clients took the first refusal as final.

## Fix

A controller that refuses the store waits 3 s before it exits, so a rival takes over. Rivals also depose an earlier release that has held the head for 2 s while the last commit is still one of this release.

A client gives up at once only if every listed controller refuses it.

## Tests

`an_earlier_release_that_is_elected_again_and_again_without_a_commit_is_deposed` in [etcd.rs](../../crates/controller/tests/main/etcd.rs), and [test_strangers.py](../../tests/control/test_strangers.py)

## Cost

While one controller is down, a client with wrong credentials learns of them only when its wait for a controller ends.
