"""A member of etcd that comes back with an old disk must catch up before it votes, also where `retune up` did not start it."""

import json
import shutil
import time

import numpy as np
import pytest

import retune
from testbed import eventually, free_port, require

PROGRAM = '[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


def restart_a_member_while_another_is_away(bed, *, has_old_disk):
    """Only etcd1's disk is ever harmed. The others are killed, and started again with all that they had."""
    data = bed.folder / "data"
    clients, peers = ([f"http://127.0.0.1:{free_port()}" for _ in range(3)] for _ in range(2))

    def start(*members):
        for index in members:
            flags = {
                "name": f"etcd{index}",
                "data-dir": data / f"etcd{index}",
                "listen-client-urls": clients[index],
                "advertise-client-urls": clients[index],
                "listen-peer-urls": peers[index],
                "initial-advertise-peer-urls": peers[index],
                "initial-cluster": ",".join(f"etcd{each}={url}" for each, url in enumerate(peers)),
                "pre-vote": "true",
            }
            bed.spawn(f"etcd{index}", ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())])

    def kill(*members):
        for index in members:
            bed.processes[f"etcd{index}"].kill()
            bed.processes[f"etcd{index}"].wait()

    def updates():
        listing = bed.run("tables", "--json")
        return None if listing.returncode else [each["from"] for each in json.loads(listing.stdout)["version"]]

    start(0, 1, 2)
    bed._start_etcd = lambda: ",".join(clients)
    cluster = bed.start(3, etcd=True)
    (bed.folder / "gain.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"))

    kill(1, 2)
    shutil.copytree(data / "etcd1", data / "copy")
    start(1)
    time.sleep(5)
    cluster.set_table("gains", np.full(4, 2.0), at=10**9)
    require(updates() == [0, 10**9], "the update to be listed")

    kill(0, 1)
    if has_old_disk:
        shutil.rmtree(data / "etcd1")
        shutil.move(data / "copy", data / "etcd1")
    start(1, 2)
    time.sleep(8)
    start(0)
    time.sleep(8)
    assert eventually(lambda: updates() == [0, 10**9], 5), f"the update had returned; the versions are now {updates()}"


@pytest.mark.open_bug("B21")
def test_a_member_with_an_old_disk_does_not_vote_away_an_update(bed):
    restart_a_member_while_another_is_away(bed, has_old_disk=True)


def test_control_a_member_with_its_own_disk_keeps_an_update(bed):
    restart_a_member_while_another_is_away(bed, has_old_disk=False)
