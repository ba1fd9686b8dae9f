"""What a header says of its band is heeded or refused, and what retune writes is true."""

import numpy as np
import pytest
from astropy.time import Time
from burst_kit import PROGRAMS
from files_kit import Shell, copying, dada, filterbank, guppi_block, read_dada, vdif_frames, voltages

import retune


def submitted(bed, inputs, parameters="sample_rate = 1e6\nfrequency = 1400e6"):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, inputs, parameters)
    shell.does("submit p.toml")
    return shell


def test_feed_refuses_files_that_would_get_wrong_labels(bed):
    shell = submitted(bed, {"x": "ci8[antenna=1]"})
    for name, content, words in [
        ("x.raw", guppi_block(voltages(64, 1, 1, 1, 2), 0, OBSBW=-1.0), "negative OBSBW"),
        ("x.dada", dada(voltages(64, 2), TSAMP=2, BW=0.5), "-D sample_rate=500000"),
        ("x.dada", dada(voltages(64, 2), FREQ=600), "-D frequency=600000000"),
    ]:
        shell.write(name, content)
        succeeded, said = shell.tries(f"feed x --from {name}")
        assert not succeeded and words in said
    shell.does("feed x --from x.dada --relabel")
    assert bed.cluster.source("x").position == 64


def test_a_tsamp_of_six_digits_is_the_programs_rate(bed):
    shell = submitted(bed, {"x": "ci8[antenna=1]"}, "sample_rate = 856e6\nfrequency = 1284e6")
    for tsamp, is_true in [("0.00116824", False), ("0.00116822", True)]:
        shell.write("x.dada", dada(voltages(640, 2), TSAMP=tsamp, BW=856, FREQ=1284))
        succeeded, said = shell.tries("feed x --from x.dada")
        assert succeeded == is_true and ("-D sample_rate" in said) != is_true, said


def test_a_second_input_of_another_band_is_told_to_declare_it(bed):
    token = "ci8[antenna=1]"
    shell = submitted(bed, {"x": token, "y": token})
    frequencies = {"x": 1400, "y": 2140}
    for name, frequency in frequencies.items():
        shell.write(f"{name}.dada", dada(voltages(640, 2), FREQ=frequency))
    succeeded, said = shell.tries("feed y --from y.dada")
    assert not succeeded and "`band`, with middle = 2140000000" in said and "-D" not in said, said

    shell.does("stop --discard-unread")
    declared = f'{{ token = "{token}", band = {{ middle = 2140000000, width = 1e6 }} }}'
    copying(bed.folder, {"x": token, "y": declared}, "sample_rate = 1e6\nfrequency = 1400e6")
    shell.does("submit p.toml --keep 60")
    for name in frequencies:
        shell.does(f"feed {name} --from {name}.dada")
    for name, frequency in frequencies.items():
        shell.does(f"dump {name} --from 0 --to 64 -o dumped_{name}.dada")
        assert read_dada(bed.folder / f"dumped_{name}.dada")[0]["FREQ"] == str(frequency)


@pytest.mark.parametrize("channels", ["0..2", "0..4"])
@pytest.mark.parametrize("frequency", [58e6, 1400e6])
def test_a_file_of_all_channels_is_checked_under_a_slice(bed, channels, frequency):
    inputs = {"x": "ci8[antenna=1, pol=2, channel=4]"}
    shell = submitted(bed, inputs, f"sample_rate = 1e6\nfrequency = {frequency}")
    shell.write("x.raw", [guppi_block(voltages(64, 1, 2, 4, 2), block * 64) for block in range(5)])
    succeeded, said = shell.tries(f"feed x --from x.raw --slice channel={channels}")
    assert succeeded == (frequency == 1400e6) and ("-D frequency=1400000000" in said) != succeeded, said


def is_read(folder, name, content, token, band, rate):
    copying(folder, {"x": f'{{ token = "{token}", band = {{ {band} }} }}'}, f"sample_rate = {rate}")
    (folder / name).write_bytes(content)
    return Shell(folder).tries(f"run p.toml --input x={name}")[0]


def test_voltages_with_a_negative_bandwidth_need_a_lower_sideband(tmp_path):
    content, band = (
        dada(voltages(320, 4, 2), NCHAN=4, BW=-4),
        'middle = 1400e6, width = 4e6, order = "falling"',
    )
    assert not is_read(tmp_path, "x.dada", content, "ci8[channel=4]", band, 1e6)
    assert is_read(tmp_path, "x.dada", content, "ci8[channel=4]", f'{band}, sideband = "lower"', 1e6)


@pytest.mark.parametrize(
    "table", [[13, 11, 9, 7], [7, 9, 11, 13], [23, 21, 19, 17], [16, 12, 8, 4], [13, 12, 8, 7]]
)
def test_a_table_of_frequencies_is_checked_against_the_band(tmp_path, table):
    fields = [("FREQUENCY_START", None), ("nchans", 4), *(("fchannel", float(it)) for it in table)]
    content = filterbank(np.ones((100, 4), np.float32), [*fields, ("FREQUENCY_END", None), ("nbits", 32)])
    band = 'middle = 10e6, width = 8e6, order = "falling"'
    assert is_read(tmp_path, "x.fil", content, "f32[channel=4]", band, 1e3) == (table == [13, 11, 9, 7])


@pytest.mark.parametrize("width", [1000, 8000])
def test_the_width_that_vdif_states_is_checked_against_the_band(tmp_path, width):
    frames = vdif_frames(voltages(5000, 1), samples=200, extension=(3 << 24 | 1, 0xACABFEED, 0, 0))
    band = f"middle = 1400e6, width = {width}"
    assert is_read(tmp_path, "x.vdif", b"".join(frames.values()), "i8[antenna=1]", band, 2 * width) == (
        width == 1000
    )


@pytest.mark.parametrize(("antennas", "order"), [(1, "TFP"), (3, "TAFP")])
def test_a_dump_finds_its_channels_by_their_name(bed, antennas, order):
    shell, values = (
        submitted(bed, {"x": f"ci8[antenna={antennas}, channel=8, pol=2]"}),
        voltages(640, antennas, 8, 2, 2),
    )
    np.save(bed.folder / "x.npy", values)
    shell.does("feed x --from x.npy")
    shell.does("dump --from 0 --to 640 -o x.dada")
    keys, _ = read_dada(bed.folder / "x.dada")
    assert [keys[key] for key in ["NCHAN", "NPOL", "BW", "ORDER"]] == ["8", "2", "8", order]
    Shell(bed.folder).does("run p.toml --input x=x.dada --output out_x=back.npy")
    assert np.array_equal(shell.load("back.npy"), values)


def test_times_in_python_count_every_leap_second(tmp_path):
    copying(
        tmp_path, {"x": "ci8[antenna=1]"}, 'sample_rate = 1\nfrequency = 9\nstart = "1972-02-01T00:00:00Z"'
    )
    months = np.arange("1972-03", "2020-01", dtype="datetime64[M]").astype("datetime64[s]")
    times = np.concatenate([months, months - 1])
    tokens = np.rint((Time(times.astype(str)) - Time("1972-02-01")).sec)
    assert np.array_equal(retune.Program.load(tmp_path / "p.toml").labels("out_x").times(tokens), times)


def test_times_of_commands_count_a_leap_second(bed):
    token = '{ token = "f32[channel=2]", band = { middle = 1e6, width = 20, order = "rising" } }'
    shell = submitted(bed, {"x": token}, 'sample_rate = 10\nstart = "2016-12-31T23:59:30Z"')
    np.save(bed.folder / "x.npy", np.arange(640, dtype=np.float32).repeat(2).reshape(-1, 2))
    shell.does("feed x --from x.npy --close")
    shell.does("dump --from 2017-01-01T00:00:00Z --to 640 -o dump.npy")
    assert shell.load("dump.npy")[0, 0] == 310


@pytest.mark.parametrize(("part", "state"), [(0, "Intensity"), (3, "Other")])
def test_only_stokes_i_is_called_intensity(bed, part, state):
    shell = Shell.of_cluster(bed)
    shell.does(f"submit {PROGRAMS}/stokes.toml -D antennas=2 -D channels=16 -D beams=1 -D integrate=4")
    bed.cluster.feed("antennas", voltages(4096, 2, 2, 2), close=True)
    shell.does(f"read beams --slice stokes={part} --to beam.dada")
    assert read_dada(bed.folder / "beam.dada")[0]["STATE"] == state


def test_an_input_with_no_band_is_not_dumped_with_the_frequency_of_the_first(bed):
    shell, token = Shell.of_cluster(bed), "ci8[antenna=2]"
    bands = {"high": 1400e6, "low": 600e6}
    inputs = {it: f'{{ token = "{token}", band = {{ middle = {bands[it]}, width = 1e6 }} }}' for it in bands}
    copying(bed.folder, inputs | {"other": token}, "sample_rate = 1e6")
    shell.does("submit p.toml --keep 100")
    for name in [*inputs, "other"]:
        bed.cluster.feed(name, voltages(640, 2, 2))
    succeeded, said = shell.tries("dump other --from 0 --to 320 -o other.dada")
    assert not succeeded and ".npy" in said and not list(bed.folder.glob("other.dada*"))
    shell.does("dump other --from 0 --to 320 -o other.npy")
    shell.does("dump low --from 0 --to 320 -o low.dada")
    assert read_dada(bed.folder / "low.dada")[0]["FREQ"] == "600"
