"""A file continues another only if both are stretches of one stream."""

import numpy as np
import pytest
from burst_kit import PROGRAMS
from files_kit import (
    RATE,
    Shell,
    copying,
    dada,
    flags,
    guppi_block,
    read_dada,
    read_filterbank,
    vdif_frames,
    voltages,
)
from testbed import eventually, require

REPROCESS = "reprocess p.toml {} --output out_x=out/{{name}}.npy"


def assert_each_has_its_own(shell, files, wanted):
    shell.does(REPROCESS.format(files))
    found = {it.stem: np.load(it) for it in (shell.folder / "out").glob("*.npy")}
    assert found.keys() == wanted.keys()
    assert all(np.array_equal(found[name], values) for name, values in wanted.items())


def test_two_vdif_scans_are_not_joined(tmp_path):
    shell, scans = Shell(tmp_path), {name: voltages(3 * RATE, 2) for name in ["scan1", "scan2"]}
    copying(tmp_path, {"x": "i8[antenna=2]", "arrived": flags(2)})
    for first, (name, values) in zip([0, 600], scans.items(), strict=True):
        shell.write(f"{name}.vdif", vdif_frames(values, first).values())
    assert_each_has_its_own(shell, "scan1.vdif scan2.vdif", scans)


def two_beams(shell, late, length, are_numbered):
    """The recorder of the second began `late` samples after that of the first, which has 1,000."""
    beams = {"a": voltages(1000, 1, 2), "b": voltages(length, 1, 2)}
    copying(shell.folder, {"x": "ci8[antenna=1]"})
    for number, (name, values) in enumerate(beams.items()):
        keys = {"BEAM": number} if are_numbered else {}
        shell.write(f"{name}.dada", dada(values, SOURCE="Vela", OBS_OFFSET=2 * late * number, **keys))
    return beams


@pytest.mark.parametrize(("late", "length"), [(10, 990), (10, 980), (1000, 50)])
def test_a_beam_that_begins_later_is_not_the_rest_of_another(tmp_path, late, length):
    shell = Shell(tmp_path)
    assert_each_has_its_own(shell, "a.dada b.dada", two_beams(shell, late, length, are_numbered=True))


@pytest.mark.parametrize("length", [980, 990, 2000])
def test_files_that_overlap_with_other_samples_are_refused(tmp_path, length):
    shell = Shell(tmp_path)
    two_beams(shell, 10, length, are_numbered=False)
    succeeded, said = shell.tries(REPROCESS.format("a.dada b.dada"))
    assert not succeeded and "other samples" in said


def test_files_that_overlap_with_the_same_samples_are_joined(tmp_path):
    shell, values = Shell(tmp_path), voltages(1_500_000, 1, 2)
    copying(tmp_path, {"x": "ci8[antenna=1]"})
    for name, (first, end) in {"a": (0, 1_200_000), "b": (5, 9), "c": (100, 1_500_000)}.items():
        shell.write(f"{name}.dada", dada(values[first:end], OBS_OFFSET=2 * first, FILE_NUMBER=0))
    assert_each_has_its_own(shell, "c.dada b.dada a.dada", {"a": values})


def test_feed_refuses_to_splice_two_beams(bed):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, {"x": "ci8[antenna=1]"})
    shell.does("submit p.toml")
    for are_numbered, reason in [(True, "another observation or beam"), (False, "other samples")]:
        two_beams(shell, 10, 990, are_numbered)
        succeeded, said = shell.tries("feed x --from a.dada b.dada --close")
        assert not succeeded and reason in said
    assert bed.cluster.status()["run"]["sources"] == []


def test_a_first_file_after_a_gap_begins_another_scan(tmp_path):
    shell, one, two = Shell(tmp_path), voltages(200, 1, 2), voltages(100, 1, 2)
    copying(tmp_path, {"x": "ci8[antenna=1]"})
    shell.write("one.dada", dada(one[:150], SOURCE="Vela", FILE_NUMBER=0))
    shell.write("more.dada", dada(one[150:], SOURCE="Vela", FILE_NUMBER=1, OBS_OFFSET=300))
    shell.write("two.dada", dada(two, SOURCE="Vela", FILE_NUMBER=0, OBS_OFFSET=1000))
    assert_each_has_its_own(shell, "two.dada more.dada one.dada", {"one": one, "two": two})


def test_files_with_no_rate_are_joined(tmp_path):
    shell, values = Shell(tmp_path), voltages(200, 1, 2)
    copying(tmp_path, {"x": "ci8[antenna=1]"})
    shell.write("a.dada", dada(values[:150], TSAMP="unset"))
    shell.write("b.dada", dada(values[150:], TSAMP="unset", OBS_OFFSET=300))
    assert_each_has_its_own(shell, "a.dada b.dada", {"a": values})


@pytest.mark.parametrize("first_blocks", [1, 3])
def test_a_guppi_file_of_one_block_is_joined(tmp_path, first_blocks):
    shell, values = Shell(tmp_path), voltages(32 * 4, 1, 2, 4, 2)
    copying(tmp_path, {"x": "ci8[antenna=1, pol=2, channel=4]"})
    blocks = [guppi_block(values[32 * it :][:32], 32 * it, SRC_NAME="'Vela'") for it in range(4)]
    shell.write("g.0000.raw", blocks[:first_blocks])
    shell.write("g.0001.raw", blocks[first_blocks:])
    assert_each_has_its_own(shell, "g.0001.raw g.0000.raw", {"g.0000": values})


@pytest.mark.parametrize("keys", [{"PKTSTART": 64}, {"BEAM": 1}, {"SRC_NAME": "'Crab'"}], ids=str)
def test_guppi_files_of_two_recordings_are_not_joined(bed, keys):
    shell, values = Shell.of_cluster(bed), {name: voltages(64, 1, 2, 4, 2) for name in "ab"}
    copying(bed.folder, {"x": "ci8[antenna=1, pol=2, channel=4]"})
    shell.write("a.raw", [guppi_block(values["a"][it:][:32], it) for it in (0, 32)])
    shell.write("b.raw", [guppi_block(values["b"][it:][:32], 64 + it, **keys) for it in (0, 32)])
    assert_each_has_its_own(shell, "a.raw b.raw", values)
    shell.does("submit p.toml")
    succeeded, said = shell.tries("feed x --from a.raw --from b.raw")
    assert not succeeded and "another SRC_NAME, BEAM or PKTSTART" in said


def channelised(shell, name, **keys):
    shell.write(name, dada(voltages(64, 8, 2, 2), NPOL=2, NCHAN=8, ORDER="TFP", BW=8, FREQ=1400, **keys))
    return f"reprocess {PROGRAMS}/channelised.toml -Dantennas=1 -Dchannels=8 -Dbeams=1 -Dintegrate=4 -Dbandwidth=8e6 {name}"


@pytest.mark.parametrize("order", ["shifted", "rising"])
def test_channels_keep_their_frequencies_in_any_order(tmp_path, order):
    shell = Shell(tmp_path)
    shell.does(f"{channelised(shell, 'a.dada')} -Dorder={order} --output beams=a.fil")
    assert sorted(read_filterbank(tmp_path / "a.fil")[0]) == pytest.approx(1396.5 + np.arange(8), abs=1e-9)


def test_a_rate_that_is_given_places_a_later_file_in_time(tmp_path):
    shell, starts = Shell(tmp_path), []
    for interval, rate in [(1, ""), (4, "-Dsample_rate=1e6"), (None, "-Dsample_rate=1e6")]:
        line = channelised(shell, "a.dada", TSAMP=interval, OBS_OFFSET=32 * 10**6)
        shell.write("a.dada", (tmp_path / "a.dada").read_bytes().replace(b"TSAMP None", b"#         "))
        shell.does(f"{line} {rate} --output beams=b.dada --force")
        starts.append(read_dada(tmp_path / "b.dada")[0]["UTC_START"])
    assert starts == ["2024-03-01-12:00:01"] * 3


def test_a_recording_is_not_taken_for_a_pattern(tmp_path):
    shell = Shell(tmp_path)
    line = channelised(shell, "a{beam}.dada")
    succeeded, said = shell.tries(line + " --output beams={name}.fil")
    assert not succeeded and "rename the recording" in said
    shell.does(line + " --output beams={name}/{name}.npy")
    assert (tmp_path / "a{beam}/a{beam}.npy").exists()


def test_read_continues_only_the_file_of_the_same_output_of_that_name(bed):
    """A name comes round only after hundreds of guests, so the file is given the number of another output instead."""
    shell, values = Shell.of_cluster(bed), voltages(300)
    copying(bed.folder, {"x": "i8"})
    shell.does("submit p.toml")
    bed.cluster.feed("x", values, close=True)
    shell.does("read out_x --to scan.npy")
    provenance = bed.folder / ".scan.npy.retune"
    ours = provenance.read_text()
    assert "output_number = 0\n" in ours

    provenance.write_text(ours.replace("output_number = 0", "output_number = 7"))
    succeeded, said = shell.tries("read out_x --to scan.npy")
    assert not succeeded and "other output of this run" in said

    provenance.write_text(ours.replace("output_number = 0\n", ""))  # As an earlier release wrote it.
    shell.does("read out_x --to scan.npy")
    assert "output_number = 0\n" in provenance.read_text()
    assert np.array_equal(shell.load("scan.npy"), values)


def test_a_file_that_goes_on_under_another_subscription_confirms_nothing_that_is_held_for_that(bed):
    shell, values = Shell.of_cluster(bed), voltages(6400)
    copying(bed.folder, {"x": "i8"})
    shell.does("submit p.toml --subscription default --subscription archive")
    reader = bed.processes["read"] = shell.start("read out_x --to a.npy --subscription archive")
    bed.cluster.feed("x", values[:3200])

    def confirmed():
        return {it["name"]: it["confirmed"] for it in bed.cluster.status()["run"]["subscriptions"]}

    require(eventually(lambda: confirmed()["archive"] == 3200, 30), "the file to have the first half")
    reader.kill()
    reader.wait()
    bed.cluster.feed("x", values[3200:], close=True)
    succeeded, said = shell.tries("read out_x --to a.npy")
    assert not succeeded and "give --subscription archive" in said
    assert np.array_equal(shell.output("out_x"), values)

    shell.does("read out_x --to a.npy --subscription new")
    assert np.array_equal(shell.load("a.npy"), values)


def test_guppi_files_that_begin_before_pktstart_are_joined_and_have_their_time(tmp_path):
    shell, values = Shell(tmp_path), voltages(32 * 6, 1, 2, 8, 2)
    blocks = [guppi_block(values[32 * it :][:32], 3200 + 32 * it, PKTSTART=3210) for it in range(6)]
    shell.write("g.0000.raw", blocks[:3])
    shell.write("g.0001.raw", blocks[3:])
    line = channelised(shell, "a.dada").replace("a.dada", "g.0001.raw g.0000.raw")
    shell.does(f"{line} -Dorder=rising --output beams=out/{{name}}.dada")
    (path,) = (tmp_path / "out").glob("*.dada")
    keys, samples = read_dada(path)
    assert len(samples) == len(values) // 4 * int(keys["RESOLUTION"])
    assert (keys["UTC_START"], keys["PICOSECONDS"]) == ("2023-02-25-00:59:59", "999990000000")
