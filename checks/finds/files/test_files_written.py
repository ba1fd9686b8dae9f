"""What `read` and `dump` write."""

import os
import subprocess
from pathlib import Path

import numpy as np
import pytest
from files_kit import RANDOM, Shell, copying, read_dada, read_filterbank, voltages
from testbed import eventually, require

BAND = 'band = { middle = 1400e6, width = 8e6, order = "falling" }'


def eight_bits_of_a_late_beam(bed, options):
    """Beam 1 is all zeros for its first 300 spectra, as when its weights are set late."""
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x=f'{{ token = "f32[beam=2, channel=8]", {BAND} }}'), "sample_rate = 1e3")
    shell.does("submit p.toml")
    powers = RANDOM.normal(1000, 30, (1000, 2, 8)).astype(np.float32)
    powers[:300, 1] = 0
    np.save(bed.folder / "x.npy", powers)
    shell.does("feed x --from x.npy --close")
    shell.does(f"read out_x --to beam{{beam}}.fil --bits 8 {options}")
    found, first = read_filterbank(bed.folder / "beam1.fil")[1][300:], powers[300:556, 1]
    wanted = 128 + 16 * (powers[300:, 1] - first.mean(0)) / first.std(0)
    assert abs(found - wanted).max() < 0.51, f"700 spectra of noise have become the bytes {np.unique(found)}"


@pytest.mark.open_bug("B56")
def test_a_beam_that_begins_late_gets_levels_of_its_own(bed):
    eight_bits_of_a_late_beam(bed, "")


def test_control_that_beam_gets_its_levels_if_it_is_read_alone(bed):
    eight_bits_of_a_late_beam(bed, "--slice beam=1")


def dump_of_channels(bed, axes, shape):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x=f"ci8[{axes}]"), "sample_rate = 1e6\nfrequency = 1400e6")
    shell.does("submit p.toml")
    np.save(bed.folder / "x.npy", voltages(640, *shape, 2))
    shell.does("feed x --from x.npy")
    if shell.tries("dump --from 0 --to 640 -o x.dada")[0]:
        keys, _ = read_dada(bed.folder / "x.dada")
        assert [float(keys[key]) for key in ["NCHAN", "NPOL", "BW"]] == [8, 2, 8]


@pytest.mark.open_bug("A70")
def test_a_dump_does_not_call_channels_polarisations(bed):
    dump_of_channels(bed, "channel=8, pol=2", (8, 2))


def test_control_a_dump_counts_channels_that_are_the_last_axis(bed):
    dump_of_channels(bed, "pol=2, channel=8", (2, 8))
    require((bed.folder / "x.dada").exists(), "a dump")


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


def repeat_a_read_over_anothers_file(bed, was_begun):
    """A reader of `out_x` is killed before any token has come. Then beam 1 of `out_y` is recorded as beam1.fil."""
    shell, token = Shell.of_cluster(bed), f'{{ token = "f32[beam=2, channel=8]", {BAND} }}'
    copying(bed.folder, dict(x=token, y=token), "sample_rate = 1e3")
    shell.does("submit p.toml")
    line = "read out_x --to beam{beam}.fil"
    if was_begun:
        reader = shell.start(line)
        has_begun = eventually((bed.folder / ".beam0.fil.retune").exists, 20)
        reader.kill()
        reader.wait()
        require(has_begun, "the reader to begin its files")
    for name in "xy":
        np.save(bed.folder / f"{name}.npy", RANDOM.random((1000, 2, 8), np.float32))
        shell.does(f"feed {name} --from {name}.npy --close")
    shell.does("read out_y --slice beam=1 --to beam{beam}.fil")
    recorded = (bed.folder / "beam1.fil").read_bytes()
    shell.tries(line)
    is_whole = (bed.folder / "beam1.fil").read_bytes() == recorded
    assert is_whole, "1,000 confirmed spectra of another output were overwritten, with no --force"


@pytest.mark.open_bug("B57")
def test_a_read_that_was_killed_before_its_first_token_overwrites_no_other_recording(bed):
    repeat_a_read_over_anothers_file(bed, was_begun=True)


def test_control_a_new_read_overwrites_no_other_recording(bed):
    repeat_a_read_over_anothers_file(bed, was_begun=False)


def bytes_written_for_eight_bits(bed, gain):
    """A reader follows a feed of 6.4 MB that takes 8 s."""
    shell = Shell.of_cluster(bed)
    copying(
        bed.folder, dict(x=f'{{ token = "f32[beam=1, channel=256]", {BAND} }}'), "sample_rate = 1e3", frame=50
    )
    shell.does("submit p.toml")
    powers = gain * RANDOM.random((6250, 1, 256), np.float32)
    np.save(bed.folder / "x.npy", powers)
    reader = shell.start("read out_x --to x.fil --bits 8")
    shell.does("feed x --from x.npy --close --rate 800kB/s")
    ended = os.WEXITED | os.WNOWAIT | os.WNOHANG
    require(eventually(lambda: os.waitid(os.P_PID, reader.pid, ended), 40), "the reader to end")
    written = int(Path(f"/proc/{reader.pid}/io").read_text().split("wchar:")[1].split()[0])
    require(reader.wait() == 0, "the reader to succeed")
    # Floats, bytes, and the bytes once more would make 6.
    assert written / powers.size < 8, f"{written / powers.size:.0f} bytes were written for each value"


@pytest.mark.open_bug("C89")
def test_a_beam_of_zeros_is_not_written_again_at_every_sync(bed):
    bytes_written_for_eight_bits(bed, gain=0)


def test_control_a_beam_of_noise_is_written_once(bed):
    bytes_written_for_eight_bits(bed, gain=1)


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
