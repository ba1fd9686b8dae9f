"""Sources that own a rectangle of antennas, polarisations and channels, on a cluster."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from hardware_models import exact_gains, powers, random_bytes

import retune

PROGRAMS = Path(__file__).parents[2] / "programs"
SIZES = dict(antennas=6, channels=40, beams=3, integrate=32)
GAINS, WEIGHTS = exact_gains(6, 2, 40), random_bytes(40, 3, 6, 2, dtype=np.int8)
RECTANGLES = [
    dict(channel=range(13)),
    dict(antenna=range(5), pol=range(1), channel=range(13, 40)),
    dict(antenna=range(5), pol=range(1, 2), channel=range(13, 40)),
    dict(antenna=range(5, 6), channel=range(13, 40)),
]


def channelised(**defines):
    return retune.Program.load(
        PROGRAMS / "channelised.toml", **SIZES, gains=GAINS, weights=WEIGHTS, **defines
    )


def part_of(x, rectangle, axes=("antenna", "pol", "channel")):
    ranges = [rectangle.get(axis, range(length)) for axis, length in zip(axes, x.shape[1:], strict=False)]
    return x[:, *(slice(it.start, it.stop) for it in ranges)]


def command(cluster, *words, **rectangle):
    slices = [f"--slice={axis}={it.start}..{it.stop}" for axis, it in rectangle.items()]
    words = [os.environ["RETUNE"], *words, *slices, f"--cluster={cluster.file}"]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout


def through_switches_and_a_kill(cluster, input, x, rectangles, axes):
    def kill_a_busy_node():
        nodes = cluster.status()["nodes"]
        cluster.kill(max(nodes, key=lambda node: sum(node["usage"]["busy"].values()))["name"])

    events = [cluster.switch, kill_a_busy_node, cluster.switch, cluster.restart, cluster.switch]
    with ThreadPoolExecutor() as pool:
        try:
            beams = pool.submit(cluster.read("beams").all)
            sources = [cluster.source(input, **rectangle) for rectangle in rectangles]
            for piece, event in zip(np.array_split(x, len(events)), events, strict=True):
                for source, rectangle in zip(sources, rectangles, strict=True):
                    source.send(part_of(piece, rectangle, axes), timeout=120)
                event()
            for source in sources:
                source.close()
            return beams.result(timeout=120)
        finally:
            cluster.stop(discard_unread=True)


def test_rectangles_of_spectra_give_numpys_beams(cluster):
    x = random_bytes(24_000, 6, 2, 40, 2, dtype=np.int8) // 4
    cluster.submit(channelised())
    beams = through_switches_and_a_kill(cluster, "spectra", x, RECTANGLES, ["antenna", "pol", "channel"])
    np.testing.assert_array_equal(beams, powers(x, GAINS, WEIGHTS, 32))


def test_each_polarisation_of_packed_samples_can_have_its_own_source(cluster):
    program = retune.Program.load(
        PROGRAMS / "digitisers.toml", **SIZES | dict(channels=64), gains=exact_gains(6, 2, 64) / 16
    )
    x = random_bytes(300_000, 6, 2, 5)
    cluster.submit(program)
    rectangles = [dict(pol=range(1)), *(dict(antenna=it, pol=range(1, 2)) for it in (range(1), range(1, 6)))]
    beams = through_switches_and_a_kill(cluster, "antennas", x, rectangles, ["antenna", "pol"])
    np.testing.assert_array_equal(beams, program.reference(antennas=x)["beams"])


def test_commands_feed_fill_and_dump_rectangles_and_files_get_the_declared_band(cluster, tmp_path):
    from baseband import dada
    from your import Your

    x = random_bytes(6400, 6, 2, 40, 2, dtype=np.int8)
    cluster.submit(
        channelised(order="falling", sideband="lower", bandwidth=400e6, start="2027-01-04T10:00:00Z")
    )
    np.save(tmp_path / "all.npy", x)
    np.save(tmp_path / "part.npy", part_of(x, RECTANGLES[0]))
    for name, rectangle in zip(["part.npy", "all.npy", "all.npy"], RECTANGLES, strict=False):
        command(cluster, "feed", "spectra", "--from", tmp_path / name, "--close", **rectangle)
    command(cluster, "fill", "spectra", **RECTANGLES[3])
    part_of(x, RECTANGLES[3])[:] = 0
    assert "spectra 0..5 channel=13..40 pol=1..2" in command(cluster, "status")

    with cluster.dump(tmp_path / "dump.dada", 0, 64, channel=range(10)).open("rb") as file:
        header = dada.DADAHeader.fromfile(file)
        assert (header["FREQ"], header["BW"]) == (1434, -100) and file.read() == x[:64, :, :, :10].tobytes()

    command(cluster, "read", "beams", "--to", tmp_path / "beam.fil", beam=range(1), channel=range(4, 30))
    beam = Your(str(tmp_path / "beam.fil"))
    assert (beam.your_header.fch1, beam.your_header.foff) == (1439, -10)
    np.testing.assert_array_equal(beam.get_data(0, 200), powers(x, GAINS, WEIGHTS, 32)[:, 0, 4:30])
    [filled] = cluster.status()["run"]["filled"]
    assert (filled["range"], filled["other_axes"]) == ([5, 6], {"channel": [13, 40]})


def test_a_rectangle_that_overlaps_another_or_is_no_part_of_the_input_is_refused(cluster):
    cluster.submit(channelised())
    with cluster.source("spectra", channel=range(13)):
        for rectangle, cause in [
            (dict(pol=range(1), channel=range(12, 20)), "already has a source for 0..6 channel=0..13;"),
            (dict(part=range(2)), "already has a source"),
            (dict(channel=range(13, 41)), "channel=13..41 is no part of"),
            (dict(beam=range(2)), "beam=0..2 is no part of"),
            (dict(part=range(2), antenna=range(2)), "two ranges"),
        ]:
            with pytest.raises((retune.ClusterError, ValueError), match=cause):
                cluster.source("spectra", **rectangle)
            with pytest.raises((retune.ClusterError, ValueError), match=cause):
                cluster.fill("spectra", **rectangle)
