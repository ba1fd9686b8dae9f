"""`retune forget` after a second loss."""

import os
import signal
import subprocess

import numpy as np
from deployment import DEFINES, PATIENCE, ROOT, wait_for


def test_two_absent_nodes_are_given_up_only_on_request_and_serve_again_when_they_return(site):
    site.up("--nodes", 4).write_input(100_000)
    site.run("submit", ROOT / "programs/kestrel.toml", *DEFINES)
    # An empty source, so that the next one has to survey the nodes although none of them holds anything.
    np.save(site.folder / "empty.npy", np.zeros((0, 16, 2), np.int8))
    site.run("feed", "antennas", "--from", "empty.npy")
    absent = {name: site.pid(name) for name in ["node2", "node3"]}

    def states():
        return {node["name"]: node["state"] for node in site.status()["nodes"]}

    try:
        for pid in absent.values():
            os.kill(pid, signal.SIGSTOP)
        wait_for("both to be down", lambda: all(states()[name] == "down" for name in absent))
        source = site.start("feed", "antennas", "--from", "in.npy", "--close")
        wait_for("the source to wait", lambda: "--accept-loss" in str(site.status()["waiting_for"]))

        refused = site.start("forget", "node2", stderr=subprocess.PIPE, text=True)
        assert "accept" in refused.communicate(timeout=PATIENCE)[1] and refused.returncode != 0
        site.run("forget", "node2", "--accept-loss")
        site.api("POST", "nodes/node3/forget", json={"accept_loss": True})
        assert source.wait(PATIENCE) == 0 and list(states()) == ["node0", "node1"]
    finally:
        for pid in absent.values():
            os.kill(pid, signal.SIGCONT)

    wait_for("both to rejoin", lambda: list(states().values()) == ["up"] * 4)
    site.run("read", "beams", "--to", "beams.npy")
    assert np.array_equal(np.load(site.folder / "beams.npy"), site.reference("kestrel.toml"))
