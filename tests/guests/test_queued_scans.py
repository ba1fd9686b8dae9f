"""A queued replacement is the main program from its start, whatever has befallen the one before."""

import re
import time

import numpy as np
import pytest
import test_slow_guest as slow
from test_main_program import RECEIVER
from testbed import Call, Reader, eventually, require

import retune

CHECK = """from retune.language import *

@stage
def check(x: Read({elem}["{axis}"]), y: Write({elem}["{axis}"])):
    assert x[0, 0]{part} != 77
    for at in range(len(x[0])):
        y[0, at] = x[0, at]
"""


@pytest.mark.parametrize("how", ["mended", "monitor", "swapped", "control_discarded", "control_no_fault"])
def test_a_queued_scan_labels_its_samples(site, how):
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 256MiB")
    cluster, text = retune.Cluster(site.folder / site.cluster_file), RECEIVER.format(band="")
    (site.folder / "p.toml").write_text(text)
    (site.folder / "check.py").write_text(CHECK.format(elem="ci8", axis="antenna", part=".real"))
    (site.folder / "bad.toml").write_text(
        text.replace('from = "x"', 'from = "check"') + '\n[stages.check]\nkind = "check.py"\nfrom = "x"\n'
    )
    site.retune("submit p.toml")
    site.retune("replace bad.toml --name s1 -D frequency=801e6 --at 8192")
    site.retune("replace p.toml --name s2 -D frequency=802e6 --at 32768")
    if how in ("monitor", "control_no_fault"):
        site.retune("add p.toml --name monitor --best-effort --at 10240")
    if (
        how == "swapped"
    ):  # guests.md, Limits: add a guest that does the new thing, and remove the old output there.
        site.retune("add p.toml --name s1b -D frequency=801e6 --at 16384")
        site.retune("remove s1 --at 16384")
    data, fails = np.ones((24576, 1, 2), np.int8), how not in ("swapped", "control_no_fault")
    data[16384] = 77 if fails else 1
    cluster.feed("x", data)
    cluster.read("spectra").all()
    if fails:
        with pytest.raises(retune.StageFault):
            cluster.read("s1.spectra").all()
        time.sleep(2)
        at = re.search(r"--at (\d+)", str(cluster.status()["waiting_for"]))[1]
        site.retune(
            f"add p.toml --name mended -D frequency=801e6 --at {at}"
            if how == "mended"
            else "remove s1 --discard-unread"
        )
    cluster.feed("x", np.ones((24576, 1, 2), np.int8))
    site.retune("dump --from 40960 --to 41000 -o x.dada")
    assert float(re.search(rb"FREQ\s+(\S+)", (site.folder / "x.dada").read_bytes())[1]) == 802


@pytest.mark.parametrize("fails", [True, pytest.param(False, id="control")])
def test_a_monitor_stays_best_effort_in_the_scan_after_a_failed_one(bed, fails):
    cluster, frame = bed.start(2, disk="32MiB"), slow.FRAME
    cluster.submit(bed.copying(frame, slow.LANES))
    (bed.folder / "check.py").write_text(CHECK.format(elem="f32", axis="lane", part=""))
    cluster.replace(slow.load(bed, slow.STATELESS.replace("slow.py", "check.py")), "s1", at=0)
    cluster.replace(bed.copying(frame, slow.LANES), "s2", at=5 * frame)
    quick_on_zeros = slow.SLOW.replace("range(1000000)", "range(1000000 if 0 < x[0, 0] < 2 else 1)")
    cluster.add(slow.load(bed, slow.WITH_STATE, quick_on_zeros), "monitor", at=frame, best_effort=True)
    first, last = Reader(cluster, "s1.out"), Reader(cluster, "s2.out")
    data = np.zeros((40 * frame, slow.LANES), np.float32)
    data[3 * frame] = 77 * fails
    cluster.feed("x", data)
    require(first.call.ends_within(30), "the first scan to end")
    time.sleep(2)
    cluster.remove("s1", discard_unread=True)
    require(eventually(lambda: cluster.status()["run"]["floor"] > 5 * frame, 30), "the floor to enter s2")
    Call(cluster.feed, "x", slow.noise(300 * frame, slow.LANES))
    assert eventually(lambda: last.tokens == 335 * frame, 40), (
        last.tokens // frame,
        slow.evicted(cluster),
        cluster.status()["waiting_for"],
    )
