"""Nobody reads, and a source fills the disks. One host's disks are then replaced by empty ones of the same size."""

import subprocess
import time

from durability_kit import (
    allow,
    await_state,
    copying_i32,
    is_all_clear,
    kill,
    on_own_file_system,
    restart,
    unpackable,
)
from testbed import Call, eventually, require

import retune

FRAME, LANES = 4096, 16


def replace_the_disks_of_a_host(bed, disk, seems=None):
    """Each node has room for 90 MiB."""
    allow(150)
    require(subprocess.run(["unshare", "-rm", "true"]).returncode == 0, "mount namespaces")
    bed.write_files(credentials=False)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.names = ["a0", "a1", "b0", "b1"]
    for name in bed.names:
        (folder := bed.folder / name).mkdir()
        mount = on_own_file_system(folder, 90, seems)
        limits = ["--cores", "1", "--memory", "256MiB", "--disk", disk]
        bed.spawn(
            name, mount + bed.command("node", "--name", name, "--host", name[0], "--dir", folder, *limits)
        )
    cluster = bed.cluster = retune.Cluster(bed.file)
    await_state(bed, "up", *bed.names)
    cluster.submit(copying_i32(FRAME, LANES), tune=False)
    source = cluster.source("x")
    Call(source.send, unpackable(1100 * FRAME, LANES))
    require(eventually(lambda: "full" in str(cluster.status()["waiting_for"]), 40), "the disks to fill")
    time.sleep(5)
    require(eventually(lambda: is_all_clear(bed), 20), "two copies of all input")
    acknowledged = source.acknowledged
    kill(bed, "a0", "a1")
    restart(bed, "a0", "a1")
    time.sleep(5)
    is_repaired = eventually(lambda: is_all_clear(bed), 45)
    more, singles = source.acknowledged - acknowledged, cluster.status()["single_copies"]
    assert is_repaired, f"{singles} copies stay single, and {more} more tokens were acknowledged"


def test_privileged_a_node_counts_on_no_more_than_its_file_system_holds(bed):
    replace_the_disks_of_a_host(bed, "400MiB")
    assert "counts on 90.0 MiB" in (bed.folder / "a0.log").read_text()
