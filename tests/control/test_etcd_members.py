"""docs/operations.md, Members of etcd: adding and dropping one."""

import json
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


def test_a_member_is_replaced_although_its_supervisor_starts_it_again(members):
    members.start(3, lists=(0, 1, 2, 3))
    require(members.come_to_vote(0, 1, 2, 3), "the new member to vote")
    members.drop(2)
    members.bed.processes["etcd2"].wait()
    members.await_leader()
    assert eventually(lambda: members.supervise(2) or "has been dropped" in members.log(2), 60)
    members.kill_under_a_majority(0)
    members.start(0, lists=(0, 1, 3))
    assert members.says(0, "votes again") and members.come_to_vote(0, 1, 3)


def test_a_member_rejoins_with_the_lists_from_before_another_was_added(members):
    members.start(3, lists=(0, 1, 2, 3))
    require(members.come_to_vote(0, 1, 2, 3), "the new member to vote")
    members.kill_under_a_majority(0)
    members.start(0)
    assert members.says(0, "votes again")


def test_a_member_keeps_its_place_and_its_data_while_another_is_a_learner(members):
    members.add_learner(3)
    members.kill_under_a_majority(0)
    members.start(0)
    assert members.says(0, "one learner at a time")
    assert members.number(0) and (members.data / "etcd0/member").exists()
    members.drop(3)
    assert members.says(0, "votes again")


def test_a_member_that_died_just_after_it_removed_itself_is_named_and_comes_back(members):
    members.kill_under_a_majority(0)
    members.mark_as_rejoining(0)
    members.drop(0)
    assert eventually(lambda: members.states().get(members.clients[0]) == "down", 30), members.states()
    members.start(0)
    assert members.come_to_vote(0, 1, 2)


def test_two_of_five_members_that_restart_together_both_vote_again(bed):
    with Members(bed, 5) as members:
        members.kill(3)
        members.kill_under_a_majority(4)
        # It was the quicker, and has removed itself.
        members.mark_as_rejoining(3)
        members.drop(3)
        members.start(4)
        assert members.says(4, "votes again")
        members.start(3)
        assert members.come_to_vote(*range(5))


def test_one_of_five_members_that_restarts_while_another_is_dead_votes_again(bed):
    with Members(bed, 5) as members:
        members.kill(3)
        members.kill_under_a_majority(4)
        members.start(4)
        assert eventually(lambda: "votes again" in members.log(4), 20), members.states()


def test_a_member_that_removed_itself_and_comes_back_with_an_old_disk_is_not_taken_for_dropped(bed):
    with Members(bed, 5, {"strict-reconfig-check": "true"}) as members:
        members.copy_disk(3)
        members.kill(3)
        members.kill_under_a_majority(4)
        # etcd adds nobody while etcd4 is down.
        members.start(3)
        require(eventually((members.data / "etcd3/member.old").exists, 60), "the member to remove itself")
        members.kill(3)
        members.put_copy_back(3)
        members.start(4)
        require(members.says(4, "votes again"), "the other to return")
        members.start(3)
        assert members.come_to_vote(*range(5))


def test_a_member_that_has_rejoined_stays_out_once_it_is_dropped(members):
    members.kill_under_a_majority(0)
    members.start(0)
    require(members.says(0, "votes again"), "the member to rejoin")
    members.kill_under_a_majority(0)
    members.drop(0)
    assert eventually(lambda: members.supervise(0) or "has been dropped" in members.log(0), 60)


@pytest.mark.parametrize("leads", [False, True])
def test_status_names_a_member_that_ended_just_before_it_was_asked(members, leads):
    lines = members.ask("endpoint", "status", "--cluster").stdout.splitlines()
    victim = next(members.clients.index(it.split(",")[0][7:]) for it in lines if (", true, " in it) == leads)
    members.kill(victim)
    assert members.states()[f"etcd{victim}"] == "down"


def test_a_replacement_that_is_started_under_the_name_of_a_running_member_does_not_remove_it(members):
    members.update()
    members.lose_disk(2)
    members.await_leader()
    number = members.number(1)
    members.start(2, name="etcd1")
    assert members.says(2, "`etcd1` is running")
    assert members.number(1) == number
    assert members.ask("get", "--prefix", "retune-rejoining/").stdout == ""
    members.kill(2)
    members.start(2)
    assert members.says(2, "votes again") and members.come_to_vote(0, 1, 2)
    members.check_update()


def cut_power_and_damage_the_first_database(members, cut_power=lambda members: members.kill(0, 1)):
    members.kill_under_a_majority(2)
    members.update()
    cut_power(members)
    with open(members.data / "etcd0/member/snap/db", "r+b") as database:
        database.write(bytes(8192))
    members.start(0, 1, 2)


def cut_between_writes(members):
    members.bed.signal(["controller"], signal.SIGSTOP)
    for _ in range(2):
        require(members.ask("put", "both", "have this").returncode == 0, "a write")
    members.kill(0, 1)
    members.bed.signal(["controller"], signal.SIGCONT)


def cut_and_put_an_old_disk_back(members):
    cut_between_writes(members)
    members.put_copy_back(2)


def cut_within_a_write(members):
    """Only etcd0 has stored it."""
    members.ask("move-leader", members.number(0))
    members.await_leader()
    members.kill(1)
    subprocess.run(["etcdctl", "--endpoints", members.clients[0], "put", "one", "has this"], capture_output=True)
    members.kill(0)


@pytest.mark.parametrize(
    "cut",
    [
        cut_between_writes,
        cut_and_put_an_old_disk_back,
        pytest.param(cut_within_a_write, marks=pytest.mark.open_bug("C88", shows="etcd0 does not vote", timing=True)),
    ],
)
def test_two_members_form_a_majority_after_a_power_cut_that_damaged_the_database_of_the_third(members, cut):
    members.copy_disk(2)
    cut_power_and_damage_the_first_database(members, cut)
    votes = eventually(lambda: members.supervise(0) or "votes again" in members.log(0), 60)
    assert votes, "etcd0 does not vote"
    members.check_update()


def cut_with_the_first_a_write_behind(members):
    def second_leads():
        line = ["etcdctl", "--endpoints", members.clients[0], "move-leader", members.number(1)]
        subprocess.run(line, capture_output=True)
        status = json.loads(members.ask("endpoint", "status", "-w", "json").stdout or "[]")
        return any(it["Status"].get("leader") == it["Status"]["header"]["member_id"] for it in status)

    require(eventually(second_leads, 60), "etcd1 to lead")
    members.kill(0)
    members.ask("put", "one", "has this")
    members.kill(1)


@pytest.mark.parametrize(
    "cut",
    [
        cut_between_writes,
        pytest.param(
            cut_with_the_first_a_write_behind, marks=pytest.mark.open_bug("C88", shows="no majority", timing=True)
        ),
    ],
)
def test_a_member_that_gave_way_for_a_passing_cause_votes_if_the_oldest_cannot(members, cut):
    def has_majority():
        for index in range(3):
            members.supervise(index)
        return members.ask("--command-timeout=2s", "get", "anything").returncode == 0

    members.kill_under_a_majority(2)
    members.update()
    cut(members)
    with open(members.data / "etcd2/member/snap/db", "r+b") as database:
        database.write(bytes(8192))
    with socket.socket() as stranger:
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        stranger.bind(("127.0.0.1", int(members.clients[0].split(":")[1])))
        stranger.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 0)
        members.start(0, 1, 2)
        gave_way = members.data / "etcd0/gave-way"
        require(eventually(lambda: gave_way.exists() or members.supervise(0), 90), "etcd0 to give way")
    assert eventually(has_majority, 60), "no majority"
    members.check_update()


def test_all_vote_again_once_a_damaged_database_is_moved_away(members):
    cut_power_and_damage_the_first_database(members)
    members.bed.processes["etcd0"].wait(60)
    (members.data / "etcd0/member").rename(members.data / "damaged")
    members.start(0)
    assert members.says(0, "votes again") and members.come_to_vote(0, 1, 2)
    members.check_update()


def test_a_member_with_a_damaged_database_does_not_give_way_to_two_that_lack_a_commit(members):
    def cut(members):
        members.kill(0, 1)
        members.put_copy_back(1)

    members.copy_disk(1)
    cut_power_and_damage_the_first_database(members, cut)
    read = ["--command-timeout=1s", "get", "anything"]
    assert not eventually(lambda: members.supervise(0) or members.ask(*read).returncode == 0, 30)


def test_no_log_counts_as_lost_because_etcd_quit(members):
    """On this signal etcd exits with status 2, as it does in a panic."""
    members.update()
    guards = [members.bed.processes[f"etcd{index}"] for index in range(3)]
    children = subprocess.check_output(["ps", "-o", "pid=", "--ppid", ",".join(str(it.pid) for it in guards)])
    for pid in children.split():
        os.kill(int(pid), signal.SIGQUIT)
    for guard in guards:
        guard.wait(60)
    members.start(0, 1, 2)
    members.check_update()
