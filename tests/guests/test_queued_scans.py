"""A queued replacement is the main program from its start, whatever has befallen the one before."""

import re
import time

import numpy as np
import pytest
import test_slow_guest as slow
from files_kit import Shell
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


@pytest.mark.parametrize("swapped", [True, pytest.param(False, id="control")])
def test_no_stand_in_labels_a_forgotten_scan(bed, swapped):
    sh, S, N = Shell.of_cluster(bed, 2, memory="512MiB"), 16384, 14
    (bed.folder / "p.toml").write_text(RECEIVER.format(band=""))
    sh.does("submit p.toml --keep 600")
    for i in range(1, N + 1):
        sh.does(f"replace p.toml --name s{i} -D frequency={800 + i}e6 --at {i * S}")
    names = ["spectra"] + [f"s{i}.spectra" for i in range(1, N + 1)]
    if swapped:
        sh.does(f"add p.toml --name s1b -D frequency=801e6 --at {S + S // 2}")
        sh.does(f"remove s1 --at {S + S // 2}")
        names.append("s1b.spectra")
    [Reader(bed.cluster, n) for n in names]
    bed.keep_feeding(np.ones((8192, 1, 2), np.int8), 5)
    require(
        eventually(lambda: "s4.spectra" not in str(bed.cluster.status()["run"]["outputs"]), 90),
        "s4 to be forgotten",
    )
    got = {}
    for i in range(2, N + 1):
        ok, said = sh.tries(f"dump --from {i * S + 2000} --to {i * S + 2100} -o {i}.dada")
        require(ok or "forgotten" in said, said)
        got[800 + i] = ok and float(re.search(rb"FREQ\s+(\S+)", (bed.folder / f"{i}.dada").read_bytes())[1])
    assert all(v in (False, k) for k, v in got.items()), str(got)


@pytest.mark.parametrize("fault", [40965])
@pytest.mark.parametrize("swapped", [True, pytest.param(False, id="control")])
def test_the_mend_labels_its_scan(bed, swapped, fault):
    sh, text = Shell.of_cluster(bed, 2, memory="512MiB"), RECEIVER.format(band="")
    (
        sh.write("p.toml", text.encode()),
        sh.write("check.py", CHECK.format(elem="ci8", axis="antenna", part=".real").encode()),
    )
    sh.write(
        "bad.toml",
        (
            text.replace('from = "x"', 'from = "check"') + '\n[stages.check]\nkind = "check.py"\nfrom = "x"\n'
        ).encode(),
    )
    sh.does("submit p.toml --keep 600")
    sh.does("replace p.toml --name s1 -D frequency=801e6 --at 8192")
    sh.does("replace bad.toml --name s2 -D frequency=802e6 --at 32768")
    if swapped:
        sh.does("add p.toml --name s1b -D frequency=801e6 --at 16384"), sh.does("remove s1 --at 16384")
    [Reader(bed.cluster, n + "spectra") for n in ["", "s1.", "s2."] + ["s1b."] * swapped]
    data = np.ones((65536, 1, 2), np.int8)
    data[fault] = 77
    bed.cluster.feed("x", data)

    def kept():
        return re.search(r"--at (\d+)", str(bed.cluster.status()["waiting_for"]))

    require(eventually(kept, 30), "kept input"), time.sleep(2)
    sh.does(f"add p.toml --name mended -D frequency=802e6 --at {kept()[1]}")
    sh.does("dump --from 50000 --to 50100 -o x.dada")
    assert float(re.search(rb"FREQ\s+(\S+)", (bed.folder / "x.dada").read_bytes())[1]) == 802
