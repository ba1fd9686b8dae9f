"""`retune up` and `retune down` touch only the cluster that is theirs."""

import subprocess
import sys

import pytest

from testbed import RETUNE, eventually, require

SMALL = ["--nodes", "2", "--cores", "1", "--memory", "256MiB", "--disk", "256MiB"]


def local(verb, folder, *options):
    return subprocess.run([RETUNE, verb, "--dir", folder, *options], capture_output=True, text=True, timeout=40)


@pytest.mark.open_bug("F2")
def test_down_spares_another_program_that_names_a_nodes_folder(bed):
    """A backup script, say, was given `--dir` with the folder of node0."""
    folder = bed.folder.resolve() / "trial"
    try:
        require(local("up", folder, *SMALL).returncode == 0, "a cluster")
        script = [sys.executable, "-c", "import time; time.sleep(50)", "--dir", folder / "node0"]
        bed.processes["backup"] = subprocess.Popen(script)
    finally:
        local("down", folder)

    assert not eventually(lambda: bed.processes["backup"].poll() is not None, 1), "it was killed"


@pytest.mark.open_bug("F2")
def test_up_adds_no_nodes_to_the_cluster_of_a_file_that_it_finds(bed):
    """`up` is given a folder in which the user keeps the `cluster.toml` of another cluster, which is running."""
    bed.start(2)
    try:
        up = local("up", bed.folder, *SMALL)
        nodes = sorted(bed.nodes())
    finally:
        local("down", bed.folder)

    assert nodes == ["n0", "n1"], f"`up` said: {up.stdout}"
