"""A node that is started on the folder of another cluster."""

import time

from etcd_kit import PROGRAM
from testbed import eventually

import retune


def test_status_names_the_node_and_does_not_blame_the_control_store(bed):
    bed.start(2)
    time.sleep(1)
    for process in bed.processes.values():
        process.kill()
        process.wait()
    other = (bed.folder / "data").rename(bed.folder / "other")
    cluster = bed.start(2)
    (bed.folder / "gain.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"))
    other = other.rename(bed.folder / "data/other")
    allowance = ["--cores=1", "--memory=256MiB", "--disk=256MiB"]
    bed.spawn("used", bed.command("node", "--name=used", "--dir", other / "n0", *allowance))
    assert eventually(lambda: "node used, whose folder belongs to another" in bed.run("status").stdout, 20)
    assert "control store has lost" not in bed.run("status").stdout
