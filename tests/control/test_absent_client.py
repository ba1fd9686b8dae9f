"""A client that neither feeds nor subscribes, and is cut off while many leaders come and go."""

import json
import os
import signal
import sys

import pytest
from testbed import eventually, require

CLIENT = """
import os, signal, sys, retune
cluster = retune.Cluster(sys.argv[1])
cluster.status()
os.kill(os.getpid(), signal.SIGSTOP)
cluster.status()
"""


def have_nodes_reported(bed):
    return json.loads(bed.run("status", "--json", seconds=60).stdout)["stale_nodes"] == 0


@pytest.mark.parametrize(
    "terms", [3, pytest.param(330, marks=pytest.mark.open_bug("C101", shows="it is refused"))]
)
def test_a_client_is_answered_after_it_has_missed_many_leaders(bed, terms):
    bed.start(2)
    bed.spawn("client", [sys.executable, "-c", CLIENT, bed.file])
    client = bed.processes["client"]
    os.waitpid(client.pid, os.WUNTRACED)
    for _ in range(terms):
        old = bed.processes["controller"]
        old.kill()
        old.wait()
        bed.spawn("controller", old.args)
        require(eventually(lambda: have_nodes_reported(bed), 60), "the nodes to join")
    client.send_signal(signal.SIGCONT)
    status = client.wait(60)
    assert "hundreds of its leaders" not in (bed.folder / "client.log").read_text(), "it is refused"
    assert status == 0
