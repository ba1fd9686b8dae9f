"""The scheduler starts while the control store does not answer, as in an election of etcd."""

import subprocess

from night_kit import Observatory, scan, write_scans
from testbed import Shim, eventually, require


def test_a_scheduler_that_starts_while_the_control_store_hangs_waits_for_it(bed):
    night, hang = Observatory(bed), bed.folder / "store.hung"
    write_scans(night.folder, scan("a", 0, 1))
    controller = bed.processes["controller"]
    controller.kill()
    controller.wait()
    bed.spawn("controller", controller.args, Shim(bed.folder, "hanging_disk", HANG_WHILE=hang))
    require(eventually(lambda: bed.nodes_that_are("up") == bed.names, 20), "the controller to lead again")
    hang.touch()
    require(eventually(lambda: not night.cluster.status()["confirmed"], 10), "the store to hang")
    with open(night.folder / "observe.log", "w") as log:
        command = bed.command(*night.words(), "--playback")
        night.process = bed.processes["observe"] = subprocess.Popen(command, stdout=log, stderr=log)

    has_ended = eventually(lambda: night.process.poll() is not None, 8)
    hang.unlink()

    assert not has_ended, f"the scheduler gave up: {night.log()}"
    night.await_log("following")
