"""A member of etcd that comes back with an old disk must catch up before it votes, also where `retune up` did not start it."""

import pytest

from etcd_kit import Members


@pytest.fixture
def members(bed):
    with Members(bed) as members:
        yield members


@pytest.mark.parametrize("has_old_disk", [True, False])
def test_a_member_that_restarts_while_another_is_away_does_not_vote_away_an_update(members, has_old_disk):
    """Only etcd1's disk is ever harmed. The others are killed, and started again with all that they had."""
    members.kill(2)
    members.copy_disk(1)
    members.update()
    members.kill(0, 1)
    if has_old_disk:
        members.put_copy_back(1)
    members.start(1, 2)
    assert members.updates() is None, "a majority has formed without the only member that surely has the update"
    members.start(0)
    members.check_update()


def test_a_member_that_is_started_on_an_old_disk_under_a_leader_learns_again_and_does_not_panic(members):
    members.copy_disk(1)
    members.update()
    members.kill(1)
    members.put_copy_back(1)
    members.start(1)
    assert members.says(1, "votes again")
    members.kill(0)
    members.check_update()


def test_a_person_can_vouch_for_a_disk_while_another_member_is_gone_for_good(members):
    members.kill(2)
    members.update()
    members.kill(1)
    members.start(1)
    assert members.says(1, "trust-this-disk")
    (members.data / "etcd1" / "trust-this-disk").touch()
    members.check_update()
    assert not (members.data / "etcd1" / "trust-this-disk").exists()


def test_an_old_disk_cannot_vouch_for_itself(members):
    """The word was given while the member ran, so it was never used up, and is in the copy."""
    members.kill(2)
    (members.data / "etcd1" / "trust-this-disk").touch()
    members.copy_disk(1)
    members.update()
    members.kill(0, 1)
    members.put_copy_back(1)
    members.start(1)
    assert members.says(1, "trust-this-disk") and "not starting yet" in members.log(1)
