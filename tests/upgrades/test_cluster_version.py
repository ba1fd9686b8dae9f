"""The cluster knows who runs which release, and refuses one that does not speak its version.

There is only one build here. checks/upgrade makes two, and upgrades a cluster under load.
"""

import contextlib
import os
import re
import runpy
import signal
import socket
import struct
import threading

import pytest
from array_site import ROOT, wait_for
from rogue_caller import encode, frame

import retune


def pass_on(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay_as_release(listener, controller, oldest, newest):
    """Passes calls on to the controller, with other versions at the end of each caller's first message."""
    host, port = controller.rsplit(":", 1)
    with contextlib.suppress(OSError, struct.error):
        while True:
            caller, server = listener.accept()[0], socket.create_connection((host, int(port)))
            threading.Thread(target=pass_on, args=(server, caller), daemon=True).start()
            server.sendall(caller.recv(16, socket.MSG_WAITALL))
            _, head_bytes, *_ = struct.unpack("<5I", caller.recv(20, socket.MSG_WAITALL))
            versions = encode(oldest, newest)
            server.sendall(frame(caller.recv(head_bytes, socket.MSG_WAITALL)[: -len(versions)] + versions))
            threading.Thread(target=pass_on, args=(caller, server), daemon=True).start()


def test_status_shows_the_release_of_every_process_and_of_standbys_too(site):
    site.up("--etcd --nodes 2 --cores 1 --memory 256MiB --disk 128MiB")
    site.submit_to_running("kestrel")
    site.start("feed antennas --sky 1 --rate 100kB/s")
    reader = site.start("read beams --to beams.npy")
    release, version = re.fullmatch(
        r"retune (\S+) \(cluster versions? .*?(\d+)\)\n", site.retune("--version")
    ).groups()

    def names(role):
        return sorted(it["name"] for it in site.status()["processes"] if it["role"] == role and it["name"])

    wait_for("all to connect", lambda: (len(names("controller")), len(names("client"))) == (3, 2))
    assert (names("node"), names("client")) == (
        ["node0", "node1"],
        ["reader default", "source antennas 0..8"],
    )
    status = retune.Cluster(site.folder / site.cluster_file).status()
    assert status["cluster_version"] == int(version)
    assert {(it["release"], it["versions"]["newest"]) for it in status["processes"]} == {
        (release, int(version))
    }
    assert [it["name"] for it in status["processes"] if it["pid"] == reader.pid] == ["reader default"]
    assert f"cluster version {version}; all run retune {release}\n" in site.retune("status")
    assert re.search(rf"client .* {reader.pid} +{release} .* reader default", site.retune("upgrade"))
    assert site.retune("upgrade --finish") == f"the cluster is at version {version}\n"

    standby = next(
        it for it in status["processes"] if it["role"] == "controller" and it["name"] != status["controller"]
    )
    os.kill(standby["pid"], signal.SIGKILL)
    wait_for("the standby to be missed", lambda: standby["name"] not in names("controller"))


@pytest.mark.parametrize(
    ("step", "remedy"), [(-2, "run the newer release"), (1, "first upgrade the cluster")]
)
def test_a_release_that_does_not_speak_the_clusters_version_ends_and_says_why(site, step, remedy):
    site.submit("kestrel", nodes=2)
    status, real_file = site.status(), site.cluster_file
    version, oldest = status["cluster_version"], status["cluster_version"] + step
    cause = f"the cluster is at version {version}, and this release of retune speaks versions {oldest} to {oldest + 1}; {remedy}"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(
            target=relay_as_release, args=(listener, status["controller"], oldest, oldest + 1), daemon=True
        ).start()
        (site.folder / "relayed.toml").write_text(
            f'controllers = ["127.0.0.1:{listener.getsockname()[1]}"]\n'
        )
        site.cluster_file = "relayed.toml"
        node = "node --dir other --name other --listen 127.0.0.1:0 --cores 1 --memory 256MiB --disk 128MiB"
        for command in [
            "status",
            "stop --discard-unread",
            "feed antennas --sky 1",
            "read beams --to beams.npy",
            node,
        ]:
            assert cause in site.refusal(command)
    site.cluster_file = real_file
    assert (site.status()["state"], len(site.status()["nodes"]), site.mark("sources")) == ("running", 2, [])


def test_the_edits_that_make_a_second_build_still_fit_the_source():
    files = runpy.run_path(ROOT / "checks/upgrade/next_release.py")["edited_files"]()
    assert "TimedReceipt" in files["wire/message.rs"]
