"""The operator's commands say which program is the main one, and so for which faults input is kept."""

import time

import numpy as np
import pytest
from scan_kit import fail, feed, megahertz, prepare
from test_kept_input import floor
from testbed import Reader, eventually, require

import retune


def refusal(shell, line):
    is_done, said = shell.tries(line)
    assert not is_done, said
    return " ".join(word for word in said.split() if word != "│")


@pytest.mark.parametrize("fails", [False, True])
@pytest.mark.parametrize("heir", ["scan2", "side"])
def test_input_is_kept_only_if_the_guest_that_failed_is_the_next_program(bed, heir, fails):
    """A side guest beside the next scan is the twin of the next scan beside a monitor, so the removal must say which."""
    shell = prepare(bed)
    shell.does("submit sound.toml --keep 600")
    shell.does(f"add {'fragile' if fails else 'sound'}.toml --name side -D frequency=700e6 --at 0")
    shell.does("add sound.toml --name scan2 -D frequency=800e6 --at 7680")
    assert "--next" in (said := refusal(shell, "remove out --at 8192")) and "side, scan2" in said
    shell.does(f"remove out --at 8192 --next {heir}")
    *_, side = (Reader(bed.cluster, name) for name in ("out", "scan2.out", "side.out"))
    feed(bed, 10240, 2000)
    require(not fails or side.call.ends_within(30), "the fault")
    assert megahertz(shell) == dict(side=700, scan2=800)[heir]
    if fails and heir == "side":
        assert eventually(lambda: floor(bed) == 8192, 20) and not eventually(lambda: floor(bed) > 8192, 3)
        assert "starts at position 8192" in shell.does("add sound.toml --name mend --mends side")
        mend = Reader(bed.cluster, "mend.out")
        assert eventually(lambda: mend.tokens == 2048, 20)
    assert eventually(lambda: floor(bed) == 10240, 10), f"input is kept: {bed.waiting_for()}"


@pytest.mark.parametrize("scans", [1, 12])
def test_a_mend_takes_over_although_the_run_has_forgotten_scans(bed, scans):
    shell, outputs = prepare(bed), ["out"]
    shell.does("submit coarse.toml")
    for scan in range(1, scans + 1):
        shell.does(f"replace coarse.toml --name s{scan} --at {256 * scan}")
        outputs.append(f"s{scan}.out")
    shell.does("replace fragile.toml --name last --at 4099")
    shell.does("add sound.toml --name monitor -D frequency=5e6 --best-effort --at 4099")
    _ = [Reader(bed.cluster, name) for name in outputs]
    fail(bed, "last.out", 10240, 4103)
    require(eventually(lambda: floor(bed) == 4103, 20), "the input to be kept")
    require(scans == 1 or eventually(lambda: "s1." not in shell.does("status"), 60), "a scan to be forgotten")
    time.sleep(1)
    shell.does("add sound.toml --name mend -D frequency=900e6 --at 4103 --force")
    assert megahertz(shell) == 900, "the dump has the monitor's frequency"


def test_a_monitor_takes_over_only_if_it_is_named(bed):
    shell = prepare(bed)
    shell.does("submit sound.toml --keep 600")
    shell.does("add sound.toml --name monitor -D frequency=5e6 --best-effort --at 0")
    assert "These could: monitor" in refusal(shell, "remove out --at 8192")
    assert "no guest `monitr`" in refusal(shell, "remove out --at 8192 --next monitr")
    assert "would not take over" in refusal(shell, "remove monitor --at 8192 --next monitor")
    assert bed.cluster.remove("out", at=8192, next="monitor") == 8192
    shell.does("remove out --at 8192 --next monitor")
    feed(bed, 10240)
    assert megahertz(shell) == 5


def test_each_failed_output_keeps_its_input_until_it_has_a_mend_of_its_own(bed):
    shell, cluster = prepare(bed), bed.cluster
    (bed.folder / "both.toml").write_text((bed.folder / "two.toml").read_text().replace("sound", "fragile"))
    shell.does("submit sound.toml --keep 600")
    shell.does("replace both.toml --name scan --at 0")
    assert "nothing to mend" in refusal(shell, "add sound.toml --mends scan")
    minor = Reader(cluster, "scan.minor")
    fail(bed, "scan.out", 10240, 2000)
    require(minor.call.ends_within(30), "the second fault")
    assert "--at 2000" in refusal(shell, "add sound.toml --mends scan --at 10240")
    sound = retune.Program.load(bed.folder / "sound.toml")
    with pytest.raises(retune.ClusterError, match="best-effort"):
        cluster.add(sound, "look", mends="scan", best_effort=True)
    shell.does("add sound.toml --name first -D frequency=900e6 --mends scan.out")
    first = Reader(cluster, "first.out")
    assert eventually(lambda: first.tokens == 8240, 20) and not eventually(lambda: floor(bed) > 2000, 3)
    assert "`scan.minor` has failed" in shell.does("status")
    cluster.add(sound, "second", mends="scan.minor")
    cluster.source("x").close()
    assert np.array_equal(cluster.read("second.out").all()[1:], np.ones((8239, 2)))
    assert eventually(lambda: floor(bed) == 10240, 20) and megahertz(shell) == 900


def test_a_mend_that_is_discarded_at_its_start_leaves_the_input_kept(bed):
    shell = prepare(bed)
    shell.does("submit sound.toml --keep 600")
    shell.does("replace fragile.toml --name scan -D frequency=800e6 --at 0")
    shell.does("add sound.toml --name monitor -D frequency=5e6 --at 0")
    Reader(bed.cluster, "monitor.out")
    fail(bed, "scan.out", 10240, 2000)
    shell.does("add sound.toml --name mistake -D frequency=900e6 --mends scan --force")
    assert megahertz(shell) == 900
    shell.does("remove mistake --discard-unread --at 2000")
    assert not eventually(lambda: floor(bed) > 2000, 3) and "`scan.out` has failed" in shell.does("status")
    (bed.folder / "x.dada").unlink()
    assert megahertz(shell) == 800
