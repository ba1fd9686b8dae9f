"""What `read` and `dump` write."""

import subprocess

import numpy as np
import pytest
from files_kit import Shell, copying, read_dada, read_filterbank, voltages
from testbed import require

RECEIVER = """
frame = 1024
[parameters]
sample_rate = 1e6
frequency = 1400e6
start = "2024-03-01T12:00:00Z"
[inputs]
x = "ci8[antenna=1]"
[stages]
channelize = { from = "x", channels = 16, taps = 4 }
power = { from = "channelize" }
[outputs]
spectra = "power"
"""


def dump_after_replace(bed, megahertz):
    shell = Shell.of_cluster(bed)
    shell.write("p.toml", RECEIVER.encode())
    shell.does("submit p.toml")
    shell.does(f"replace p.toml --name scan2 -D frequency={megahertz}e6 --at 8192")
    np.save(bed.folder / "x.npy", voltages(32768, 1, 2))
    shell.does("feed x --from x.npy --close")
    shell.does("dump --from 16384 --to 20000 -o x.dada")
    shell.does("read scan2.spectra --to x.fil")
    frequencies, _ = read_filterbank(bed.folder / "x.fil")
    require(abs(frequencies.mean() - megahertz) < 0.1, "the scan's spectra to have its frequency")
    assert float(read_dada(bed.folder / "x.dada")[0]["FREQ"]) == megahertz


@pytest.mark.open_bug("A62")
def test_a_dump_has_the_frequency_of_the_program_that_has_replaced_the_first(bed):
    dump_after_replace(bed, 800)


def test_control_a_dump_after_a_replacement_at_the_same_frequency(bed):
    dump_after_replace(bed, 1400)


def dump_one_slice(bed, other_is_open):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]"))
    shell.does("submit p.toml")
    values = voltages(2000, 1)
    np.save(bed.folder / "x.npy", values)
    shell.does("feed x --slice antenna=0 --from x.npy")
    if other_is_open:
        bed.cluster.source("x", antenna=range(1, 2))
    for end in ["", "--to 2000"]:
        try:
            succeeded, said = shell.tries(
                f"dump --slice antenna=0 --from 0 {end} -o dump.npy --force", seconds=20
            )
        except subprocess.TimeoutExpired:
            succeeded, said = False, "it hangs"
        assert succeeded and np.array_equal(shell.load("dump.npy"), values), said


@pytest.mark.open_bug("C89")
def test_a_slice_can_be_dumped_though_another_has_no_source_yet(bed):
    dump_one_slice(bed, other_is_open=False)


def test_control_a_slice_can_be_dumped_though_another_has_no_samples_yet(bed):
    dump_one_slice(bed, other_is_open=True)
