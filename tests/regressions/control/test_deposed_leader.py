"""A leader that wakes from a pause must not answer from what it knew before, since another has led meanwhile."""

import json
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request

import numpy as np
import pytest

import retune
from control_plane import ThreeControllers
from testbed import RETUNE, eventually, noise, require

HOST = (
    'frame = 1024\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n'
    '[stages.y]\nkind = "gain"\nfrom = "x"\ngains = "gains"\n[outputs]\nout = "y"\n'
)


class Pause:
    """Pauses the leader until another has taken over. When it wakes, its way to etcd is as slow to return as a
    machine's network may be, so it takes some seconds to learn that it was deposed."""

    def __init__(self, bed, controllers):
        self.bed, self.controllers, self.old = bed, controllers, controllers.leader()
        bed.signal([self.old], signal.SIGSTOP)
        self.others = controllers.file_without(self.old)
        bed.cluster = retune.Cluster(self.others)
        require(eventually(lambda: bed.nodes_that_are("up") == bed.names, 15), "the nodes to find the new leader")

    def wake(self):
        self.controllers.cut_off_from_etcd(self.old)
        self.bed.signal([self.old], signal.SIGCONT)

    def run(self, *arguments):
        """A command with a cluster file in which the old leader comes first."""
        command = [RETUNE, "-c", self.controllers.file_that_tries_first(self.old), *map(str, arguments)]
        return subprocess.run(command, timeout=30, stdin=subprocess.DEVNULL, capture_output=True, text=True)


def host(bed):
    (bed.folder / "host.toml").write_text(HOST)
    return retune.Program.load(bed.folder / "host.toml")


@pytest.mark.open_bug("A9")
def test_a_reader_finds_a_guest_that_was_added_during_the_pause(bed):
    controllers = ThreeControllers(bed)
    bed.cluster.submit(host(bed))
    pause = Pause(bed, controllers)
    bed.cluster.add(host(bed), "guest", at=0)
    bed.cluster.feed("x", noise(4096, 4), close=True)
    pause.wake()
    done = pause.run("read", "guest.out", "--to", bed.folder / "out.npy")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("command", ["feed", "read", "dump", "set", "fill", "remove", "stop"])
@pytest.mark.open_bug("A9")
def test_a_command_finds_a_run_that_began_during_the_pause(bed, command):
    pause = Pause(bed, ThreeControllers(bed))
    bed.cluster.submit(host(bed))
    if command == "remove":
        bed.cluster.add(host(bed), "guest", at=0)
    bed.cluster.feed("x", noise(4096, 4), close=command == "read")
    np.save(bed.folder / "x.npy", noise(1024, 4))
    np.save(bed.folder / "gains.npy", np.full(4, 2, np.float32))
    arguments = {
        "feed": ["x", "--from", bed.folder / "x.npy"],
        "read": ["out", "--to", bed.folder / "out.npy"],
        "dump": ["--from", 0, "--to", 1024, "-o", bed.folder / "dump.npy"],
        "set": [f"gains={bed.folder / 'gains.npy'}"],
        "fill": ["x"],
        "remove": ["guest"],
        "stop": ["--discard-unread"],
    }
    pause.wake()
    done = pause.run(command, *arguments[command])
    assert done.returncode == 0, done.stderr


@pytest.mark.open_bug("A9")
def test_status_shows_a_run_that_began_during_the_pause(bed):
    pause = Pause(bed, ThreeControllers(bed))
    bed.cluster.submit(host(bed))
    pause.wake()
    assert json.loads(pause.run("status", "--json").stdout)["state"] == "running"


@pytest.mark.open_bug("A9")
def test_an_answer_over_http_is_never_older_than_its_request(bed):
    controllers = ThreeControllers(bed)
    pause = Pause(bed, controllers)
    bed.cluster.submit(host(bed))
    pause.wake()
    states = []
    for _ in range(10):
        try:
            url = f"http://127.0.0.1:{controllers.http[pause.old]}/api/status"
            states.append(json.load(urllib.request.urlopen(url, timeout=20))["state"])
        except urllib.error.HTTPError as error:
            require(error.code == 503, "an answer, or none for want of a leader")
    assert "idle" not in states, states


@pytest.mark.open_bug("A9")
def test_a_saved_history_keeps_a_version_that_was_set_during_the_pause(bed):
    """The folder has the version already. Saving again must not take it out."""
    controllers, folder = ThreeControllers(bed), bed.folder / "history"
    bed.cluster.submit(host(bed))
    pause = Pause(bed, controllers)
    bed.cluster.set_table("gains", np.full(4, 2), at=5000)
    subprocess.run([RETUNE, "-c", pause.others, "tables", "--save", folder], check=True, capture_output=True)
    positions = lambda: [each["from"] for each in tomllib.loads((folder / "history.toml").read_text())["version"]]
    require(positions() == [0, 5000], "both versions to be saved")
    pause.wake()
    pause.run("tables", "--save", folder)
    assert positions() == [0, 5000]


def test_control_a_reader_finds_the_guest_once_the_old_leader_has_resigned(bed):
    controllers = ThreeControllers(bed)
    bed.cluster.submit(host(bed))
    pause = Pause(bed, controllers)
    bed.cluster.add(host(bed), "guest", at=0)
    bed.cluster.feed("x", noise(4096, 4), close=True)
    pause.wake()
    time.sleep(8)
    done = pause.run("read", "guest.out", "--to", bed.folder / "out.npy")
    assert done.returncode == 0, done.stderr
