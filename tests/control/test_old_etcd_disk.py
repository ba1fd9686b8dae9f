"""A member of etcd that comes back with an old disk must catch up before it votes, also where `retune up` did not start it."""

import os
import signal
import socket
import subprocess

import pytest

from etcd_kit import Members
from testbed import eventually, require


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


def vouch_for_the_other_voter(members):
    assert members.says(2, "trust-the-other-voter")
    assert "votes again" not in members.log(2)
    (members.data / "etcd2/trust-the-other-voter").touch()


@pytest.mark.parametrize("step", ["removed", "added", "promoted"])
@pytest.mark.parametrize("does_the_third_restart", [False, True])
def test_a_disk_is_lost_while_another_member_rejoins(members, step, does_the_third_restart):
    """etcd0 has come as far as `step`. Only etcd1 is left with the update."""
    folder = members.data / "etcd0"
    members.kill_under_a_majority(0)
    if step != "promoted":
        members.drop(0)
        (folder / "member").rename(folder / "member.old")
    if step == "added":
        members.add_learner(0)
    if step != "removed":
        (folder / "rejoining").touch()
    members.update()
    members.lose_disk(2)
    if does_the_third_restart:
        members.kill(1)
        members.start(1)
    members.start(0, 2)
    vouch_for_the_other_voter(members)
    assert members.says(2, "votes again") and members.says(0, "votes again")
    members.check_update()


@pytest.mark.parametrize("does_the_third_restart", [False, True])
def test_two_members_that_come_back_empty_name_the_step_and_go_on_from_the_third(members, does_the_third_restart):
    members.update()
    require(members.ask("get", "anything").returncode == 0, "etcd1 to have every commit")
    members.lose_disk(0)
    members.lose_disk(2)
    if does_the_third_restart:
        members.kill(1)
        members.start(1)
    members.start(0, 2)
    word = members.data / "etcd0/trust-the-other-voter"
    assert members.says(0, f"create {word}") and members.says(2, "in the data folder of etcd0")
    assert not any((members.data / it / "member").exists() for it in ["etcd0", "etcd2"]), "an empty member started"
    word.touch()
    assert members.says(0, "votes again") and members.says(2, "votes again")
    members.check_update()
    members.kill(1)
    members.check_update()


def test_an_empty_member_does_not_help_to_outvote_one_that_was_just_promoted(members):
    members.kill(1)
    members.update()
    members.kill(0)
    (members.data / "etcd0/rejoining").touch()
    members.lose_disk(2)
    members.start(0, 1, 2)
    assert members.says(2, "log is the oldest") and members.says(0, "log is the oldest")
    assert members.updates() is None, "a majority has formed without the only member that has the update"
    (members.data / "etcd0/trust-this-disk").touch()
    members.check_update()


@pytest.mark.parametrize(
    "does_a_person_help", [True, pytest.param(False, marks=pytest.mark.open_bug("C60", shows="etcd2 does not vote"))]
)
def test_a_disk_is_lost_just_as_another_member_removes_itself(members, does_a_person_help):
    """etcd0 has not heard that its removal went through. The help is that of docs/operations.md."""
    members.kill_under_a_majority(0)
    members.mark_as_rejoining(0)
    members.drop(0)
    members.update()
    members.lose_disk(2)
    if does_a_person_help:
        (members.data / "etcd0/member").rename(members.data / "spare")
        (members.data / "etcd0/rejoining").touch()
    members.start(0, 2)
    if does_a_person_help:
        vouch_for_the_other_voter(members)
    votes = eventually(lambda: members.supervise(0) or "votes again" in members.log(2), 60 if does_a_person_help else 20)
    assert votes, "etcd2 does not vote"
    members.check_update()


def test_an_old_disk_does_not_help_to_outvote_a_member_that_was_just_promoted(members):
    members.kill(2)
    members.copy_disk(1)
    members.update()
    members.kill(0, 1)
    (members.data / "etcd0/rejoining").touch()
    members.put_copy_back(1)
    members.start(0, 1, 2)
    assert members.updates() is None, "a majority has formed without the only member that has the update"
    assert "etcd0 was rejoining" in members.log(1) + members.log(2)
    (members.data / "etcd0/trust-this-disk").touch()
    members.check_update()


def test_an_old_disk_does_not_vote_beside_a_member_whose_etcd_failed_once(members):
    """Only etcd1 still has the update, and its etcd is slow to start."""

    def etcd_of(index):
        words = ["ps", "-o", "pid=", "--ppid", str(members.bed.processes[f"etcd{index}"].pid)]
        return subprocess.run(words, capture_output=True, text=True).stdout

    members.copy_disk(2)
    require(members.ask("put", "newer", "than the copy").returncode == 0, "a write")
    read = ["etcdctl", "--endpoints", members.clients[0], "get", "newer"]
    require(subprocess.run(read, capture_output=True).stdout, "etcd0 to have that write")
    members.kill_under_a_majority(0)
    members.update()
    members.kill(1, 2)
    members.put_copy_back(2)
    host, port = members.peers[0].split(":")
    with socket.create_server((host, int(port))):
        members.start(0, 1, 2)
        require(eventually(lambda: etcd_of(1) or members.supervise(0), 60), "etcd1 to start")
        os.kill(int(etcd_of(1)), signal.SIGSTOP)
        members.bed.processes["etcd0"].wait(60)
    members.start(0)
    assert not eventually(lambda: etcd_of(2), 5), "the old disk has a vote"
    members.signal(1, signal.SIGCONT)
    assert members.says(2, "votes again")
    members.check_update()
