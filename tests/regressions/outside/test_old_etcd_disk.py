"""A member of etcd that comes back with an old disk must catch up before it votes, also where `retune up` did not start it."""

import contextlib
import fcntl
import json
import os
import shutil
import signal

import numpy as np
import pytest

import retune
from testbed import RETUNE, eventually, free_port, require

PROGRAM = '[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'
UPDATES = [0, 10**9]


class Members:
    """Three members, started as deploy/systemd has it, under a cluster that runs a program with a table."""

    def __init__(self, bed):
        self.bed, self.data, self.running = bed, bed.folder / "data", set()
        self.clients, self.peers, self.guards = ([f"127.0.0.1:{free_port()}" for _ in range(3)] for _ in range(3))

    def begin(self):
        self.start(0, 1, 2)
        self.bed._start_etcd = lambda: ",".join(self.clients)
        self.cluster = self.bed.start(3, etcd=True)
        (self.bed.folder / "gain.toml").write_text(PROGRAM)
        self.cluster.submit(retune.Program.load(self.bed.folder / "gain.toml"))
        require(eventually(self.do_all_vote, 60), "all members to vote")

    def start(self, *members):
        for index in members:
            ours = {
                "data-dir": self.data / f"etcd{index}",
                "listen": self.guards[index],
                "guards": ",".join(self.guards),
                "etcd": ",".join(self.clients),
                "members": ",".join(f"etcd{each}=http://{peer}" for each, peer in enumerate(self.peers)),
            }
            theirs = {
                "listen-client-urls": f"http://{self.clients[index]}",
                "advertise-client-urls": f"http://{self.clients[index]}",
                "listen-peer-urls": f"http://{self.peers[index]}",
            }
            ours, theirs = ([f"--{flag}={value}" for flag, value in it.items()] for it in [ours, theirs])
            (self.bed.folder / f"etcd{index}.log").write_text("")
            self.bed.spawn(f"etcd{index}", ["setsid", RETUNE, "etcd", f"etcd{index}", *ours, "--", *theirs])
            self.running.add(index)

    def signal(self, index, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.bed.processes[f"etcd{index}"].pid, number)

    def kill(self, *members):
        for index in members:
            self.signal(index, signal.SIGKILL)
            self.running.remove(index)
        for index in members:
            self.bed.processes[f"etcd{index}"].wait()
            # etcd may outlive its guard by a moment, and holds this lock until it has gone.
            with contextlib.suppress(FileNotFoundError), open(self.data / f"etcd{index}/member/snap/db") as database:
                fcntl.flock(database, fcntl.LOCK_SH)

    def copy_disk(self, index):
        self.signal(index, signal.SIGSTOP)
        shutil.copytree(self.data / f"etcd{index}", self.data / "copy")
        self.signal(index, signal.SIGCONT)

    def put_copy_back(self, index):
        shutil.rmtree(self.data / f"etcd{index}")
        shutil.move(self.data / "copy", self.data / f"etcd{index}")

    def log(self, index):
        return (self.bed.folder / f"etcd{index}.log").read_text()

    def says(self, index, words):
        return eventually(lambda: words in self.log(index), 60)

    def do_all_vote(self):
        return [each["state"] for each in self.cluster.status()["store_members"]] == ["up"] * 3

    def update(self):
        self.cluster.set_table("gains", np.full(4, 2.0), at=UPDATES[1])
        require(self.updates() == UPDATES, "the update to be listed")

    def updates(self):
        listing = self.bed.run("tables", "--json", seconds=60)
        return None if listing.returncode else [each["from"] for each in json.loads(listing.stdout)["version"]]

    def check_update(self):
        assert eventually(lambda: self.updates() == UPDATES, 60), f"the versions are now {self.updates()}"


@pytest.fixture
def members(bed):
    members = Members(bed)
    try:
        members.begin()
        yield members
    finally:
        members.kill(*members.running)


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
