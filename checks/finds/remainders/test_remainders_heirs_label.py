"""A guest with no frequency of its own has that of the main program at its start."""

import pytest
from testbed import require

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


@pytest.mark.open_bug("A93")
def test_a_guest_that_takes_over_at_its_start_keeps_its_frequency(bed):
    assert frequency_after_removal(bed, 10240) == 800e6


def test_control_a_guest_that_takes_over_later(bed):
    assert frequency_after_removal(bed, 12288) == 800e6
