"""Members of etcd that run under `retune etcd`."""

import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np

import retune
from testbed import RETUNE, eventually, free_port, require

PROGRAM = '[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'
UPDATES = [0, 10**9]


def is_alive(group):
    """Whether any thread of a process group has yet to close its files. A zombie has closed them."""
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if os.getpgid(int(process)) == group:
                for task in os.listdir(f"/proc/{process}/task"):
                    with contextlib.suppress(OSError):
                        if Path(f"/proc/{process}/task/{task}/stat").read_text().rsplit(") ")[-1][0] not in "ZX":
                            return True
    return False


def is_locked(database):
    """The lock lasts as long as the file is mapped, which can be a moment longer than the process."""
    try:
        with database.open("rb") as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


class Members:
    """Some members, started as deploy/systemd has it, under a cluster that runs a program with a table.
    There are ports for one more."""

    def __init__(self, bed, count=3, flags=None):
        self.first, self.flags = range(count), flags or {}
        self.bed, self.data, self.running = bed, bed.folder / "data", set()
        self.clients, self.peers, self.guards = (
            [f"127.0.0.1:{free_port()}" for _ in range(count + 1)] for _ in range(3)
        )

    def begin(self):
        self.start(*self.first)
        self.bed._start_etcd = lambda: ",".join(self.clients[:-1])
        self.cluster = self.bed.start(3, etcd=True)
        (self.bed.folder / "gain.toml").write_text(PROGRAM)
        self.cluster.submit(retune.Program.load(self.bed.folder / "gain.toml"))
        require(eventually(self.do_all_vote, 60), "all members to vote")

    def start(self, *members, lists=None, name=None):
        lists = lists or self.first
        for index in members:
            ours = {
                "data-dir": self.data / f"etcd{index}",
                "listen": self.guards[index],
                "guards": ",".join(self.guards[each] for each in lists),
                "etcd": ",".join(self.clients[each] for each in lists),
                "members": ",".join(f"etcd{each}=http://{self.peers[each]}" for each in lists),
            }
            theirs = {
                "listen-client-urls": f"http://{self.clients[index]}",
                "advertise-client-urls": f"http://{self.clients[index]}",
                "listen-peer-urls": f"http://{self.peers[index]}",
                **self.flags,
            }
            ours, theirs = ([f"--{flag}={value}" for flag, value in it.items()] for it in [ours, theirs])
            (self.bed.folder / f"etcd{index}.log").write_text("")
            words = ["setsid", RETUNE, "etcd", name or f"etcd{index}", *ours, "--", *theirs]
            self.bed.spawn(f"etcd{index}", words)
            self.running.add(index)

    def supervise(self, index):
        """Starts the member if it has ended. One that was dropped does, if it starts while it sees no majority."""
        if self.bed.processes[f"etcd{index}"].poll() is not None:
            self.start(index)

    def signal(self, index, number):
        guard = self.bed.processes[f"etcd{index}"]
        with contextlib.suppress(ProcessLookupError):
            # Until `setsid` has run there is no such group, and the signal would reach nobody.
            has_group = eventually(lambda: guard.poll() is not None or os.getpgid(guard.pid) == guard.pid, 60)
            require(has_group, "the guard to have a process group")
            os.killpg(guard.pid, number)

    def kill(self, *members):
        for index in members:
            self.signal(index, signal.SIGKILL)
            self.running.remove(index)
        for index in members:
            self.bed.processes[f"etcd{index}"].wait()
            # etcd may outlive its guard by a moment, and holds its lock and its ports until it has gone.
            group = self.bed.processes[f"etcd{index}"].pid
            require(eventually(lambda: not is_alive(group), 60), "etcd to end")
            database = self.data / f"etcd{index}/member/snap/db"
            require(eventually(lambda: not is_locked(database), 60), "etcd's lock to go")

    def copy_disk(self, index):
        self.signal(index, signal.SIGSTOP)
        shutil.copytree(self.data / f"etcd{index}", self.data / "copy")
        self.signal(index, signal.SIGCONT)

    def put_copy_back(self, index):
        shutil.rmtree(self.data / f"etcd{index}")
        shutil.move(self.data / "copy", self.data / f"etcd{index}")

    def lose_disk(self, index):
        self.kill(index)
        shutil.rmtree(self.data / f"etcd{index}")

    def log(self, index):
        return (self.bed.folder / f"etcd{index}.log").read_text()

    def says(self, index, words):
        return eventually(lambda: words in self.log(index), 60)

    def do_all_vote(self):
        return [each["state"] for each in self.cluster.status()["store_members"]] == ["up"] * len(self.first)

    def states(self):
        return {each["name"]: each["state"] for each in self.cluster.status()["store_members"]}

    def come_to_vote(self, *members):
        return eventually(lambda: self.states() == {f"etcd{index}": "up" for index in members}, 60)

    def ask(self, *words):
        return subprocess.run(["etcdctl", "--endpoints", self.clients[1], *words], capture_output=True, text=True)

    def await_leader(self):
        require(eventually(lambda: self.ask("get", "anything").returncode == 0, 60), "a leader")

    def number(self, index):
        """By which etcd lists the member, if it does."""
        while (listing := self.ask("member", "list")).returncode:
            self.await_leader()
        return next((it.split(",")[0] for it in listing.stdout.splitlines() if self.peers[index] + "," in it), None)

    def add_learner(self, index):
        words = ["member", "add", f"etcd{index}", "--learner", f"--peer-urls=http://{self.peers[index]}"]
        require(eventually(lambda: self.ask(*words) and self.number(index), 60), "the learner to be listed")

    def mark_as_rejoining(self, index):
        """As the member does before it removes itself."""
        words = ["put", f"retune-rejoining/http://{self.peers[index]}", "marked"]
        require(eventually(lambda: self.ask(*words).returncode == 0, 60), "the mark to be stored")

    def drop(self, index):
        require(eventually(lambda: self.number(index), 60), "the member to be listed")
        words = ["member", "remove", self.number(index)]
        require(eventually(lambda: self.ask(*words) and not self.number(index), 60), "the member to be dropped")

    def kill_under_a_majority(self, index):
        """If it led, this waits for the others to elect another."""
        self.kill(index)
        self.await_leader()

    def update(self):
        self.cluster.set_table("gains", np.full(4, 2.0), at=UPDATES[1])
        require(self.updates() == UPDATES, "the update to be listed")

    def updates(self):
        listing = self.bed.run("tables", "--json", seconds=60)
        return None if listing.returncode else [each["from"] for each in json.loads(listing.stdout)["version"]]

    def check_update(self):
        assert eventually(lambda: self.updates() == UPDATES, 60), f"the versions are now {self.updates()}"

    def __enter__(self):
        try:
            self.begin()
        except BaseException:
            self.kill(*self.running)
            raise
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
