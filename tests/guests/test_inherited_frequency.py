"""A guest with no frequency of its own has that of the main program at its start."""

import numpy as np
import pytest
from files_kit import Shell, read_dada, voltages
from testbed import Reader, eventually, require

RECEIVER = """
frame = 1024
parameters = { sample_rate = 1e6, frequency = 1400e6, start = "2024-03-01T12:00:00Z" }
inputs.x = { token = "ci8[antenna=1]" }
stages.channelize = { from = "x", channels = 16, taps = 4 }
outputs.spectra = "channelize"
"""


def frequency_after_removal(bed, at):
    cluster, host, guest = bed.start(2), bed.folder / "host.toml", bed.folder / "guest.toml"
    host.write_text(RECEIVER)
    guest.write_text(RECEIVER.replace("frequency = 1400e6, ", ""))
    for words in (
        ["submit", host],
        ["replace", host, "--name", "scan2", "-D", "frequency=800e6", "--at", "8192"],
        ["add", guest, "--at", "10240"],
        ["remove", "scan2", "--at", str(at)],
    ):
        done = bed.run(*words)
        require(done.returncode == 0, f"success, not {done.stderr}")
    return cluster.labels("guest.spectra").frequencies[0]


def test_a_guest_that_takes_over_at_its_start_keeps_its_frequency(bed):
    assert frequency_after_removal(bed, 10240) == 800e6


def test_control_a_guest_that_takes_over_later(bed):
    assert frequency_after_removal(bed, 12288) == 800e6


def submitted(bed):
    shell = Shell.of_cluster(bed)
    (bed.folder / "host.toml").write_text(RECEIVER)
    (bed.folder / "guest.toml").write_text(RECEIVER.replace("frequency = 1400e6, ", ""))
    shell.does("submit host.toml --keep 600")
    return shell


@pytest.mark.parametrize("verb", ["replace", "add"])
def test_a_guest_keeps_its_frequency_while_the_run_forgets_others(bed, verb):
    shell = submitted(bed)
    shell.does(f"{verb} host.toml --name scan2 -D frequency=800e6 --at 4096")
    shell.does("remove spectra --at 4096")
    shell.does("add guest.toml --at 8192")
    shell.does("remove scan2 --at 16384")
    readers = [Reader(bed.cluster, name) for name in ("spectra", "scan2.spectra", "guest.spectra")]
    bed.keep_feeding(voltages(1024, 1, 2), 20, "x")
    require(eventually(lambda: readers[-1].tokens > 2000, 20), "output")
    for number in range(10):
        shell.does(f"add guest.toml --name visitor{number} --best-effort")
        shell.does(f"remove visitor{number} --discard-unread")
    require(eventually(lambda: "visitor0." not in shell.does("status"), 60), "a guest to be forgotten")
    assert bed.cluster.labels("guest.spectra").frequencies[0] == 800e6


@pytest.mark.parametrize(
    "lines",
    [
        ["replace {scan} --at 8192", "add {trial} --at 8190"],
        ["add {trial} --at 8190", "replace {scan} --at 8192"],
        ["add {scan} --at 8192", "add {trial} --at 8190", "remove spectra --at 8192"],
        ["add {scan} --at 4096", "add {trial} --at 8170", "remove spectra --at 8192"],
    ],
)
def test_a_guest_that_happens_to_start_just_before_a_handover_does_not_take_over(bed, lines):
    shell, scan = submitted(bed), "host.toml --name scan2 -D frequency=800e6"
    for line in lines:
        shell.does(line.format(scan=scan, trial="host.toml --name trial -D frequency=5e6 --best-effort"))
    bed.cluster.feed("x", np.ones((16384, 1, 2), np.int8))
    for first, megahertz in [(8190, 1400), (8192, 800), (12000, 800)]:
        shell.does(f"dump --from {first} --to {first + 2} -o {first}.dada")
        assert float(read_dada(bed.folder / f"{first}.dada")[0]["FREQ"]) == megahertz


@pytest.mark.parametrize("verb", ["replace", "add"])
def test_a_monitor_does_not_become_the_main_program_when_scans_are_forgotten(bed, verb):
    shell, outputs = submitted(bed), ["spectra"]
    for scan in range(1, 13):
        shell.does(f"{verb} host.toml --name s{scan} -D frequency={800 + scan}e6 --at {scan * 8192}")
        if verb == "add":
            shell.does(f"remove {outputs[-1]} --at {scan * 8192}")
        outputs.append(f"s{scan}.spectra")
    shell.does(f"add guest.toml --best-effort --at {2 * 8192 + 1024}")
    readers, first = [Reader(bed.cluster, name) for name in outputs], 1 << 17
    bed.keep_feeding(voltages(1024, 1, 2), 50, "x")
    require(eventually(lambda: "s1." not in shell.does("status"), 90), "a scan to be forgotten")
    assert readers[-1].tokens
    shell.does(f"dump --from {first} --to {first + 2} -o x.dada")
    assert float(read_dada(bed.folder / "x.dada")[0]["FREQ"]) == 812
    assert bed.cluster.labels("guest.spectra").frequencies[0] == 802e6
