"""What is clipped, withheld or made from nothing is flagged, and its scan is not called complete."""

import re

import numpy as np
import pytest
from durability_kit import await_state, blocks, kill, start
from night_kit import (
    CHANNELS,
    GRID,
    RATE,
    Observatory,
    as_samples,
    scan,
    sky,
    without_outputs,
    write_array,
    write_scans,
)
from pyuvdata import UVData
from testbed import require

IMAGE = ["visibilities.uvh5"]


def visibilities(night, name):
    return UVData.from_file(night.archive / name / "visibilities.uvh5")


@pytest.mark.parametrize("deleted", [(), ("levels",), ("levels", "real")], ids=str)
def test_a_scan_whose_samples_did_not_arrive_is_not_complete(bed, deleted):
    night = Observatory(bed, 2)
    without_outputs(night.folder, *deleted)
    write_scans(
        night.folder,
        scan("whole", 0, 0.25),
        scan("silent", 0.5, 0.5),
        scan("dead", 1.25, 0.5, record=IMAGE),
        scan("excused", 1.75, 0.25, without=["k2"], record=IMAGE),
    )
    night.start()
    samples, flags = sky("A", 0, 2.5), np.ones((10 * GRID // CHANNELS, 6, 2), np.uint8)
    samples[3 * GRID : 4 * GRID + 512] = flags[3 * GRID // CHANNELS : (4 * GRID + 512) // CHANNELS] = 0
    # This digitiser sends its zeros.
    samples[6 * GRID :, 2, 1] = 0
    night.feed(samples, flags)
    night.finish(3)

    assert night.verdict("whole").endswith(": complete") and night.verdict("excused").endswith(": complete")
    assert re.search(r"lacks \S+00\.7\d+Z to \S+01\.001Z, where no feed had", night.verdict("silent"))
    assert re.search(
        r"lacks \S+01\.501Z to \S+01\.751Z, where nothing came from k2 y$", night.verdict("dead")
    )
    data = visibilities(night, "dead")
    assert data.get_flags(0, 2, "yy").all(axis=1).tolist() == [False, True]
    assert not data.get_flags(0, 2, "xx").any()
    assert [it.name for it in (night.archive / "whole").glob("[!.]*")] == ["beams-0.fil"]


def with_line(samples, amplitudes):
    """In channel 3 of k1 alone."""
    voltages = samples @ np.array([1, 1j])
    voltages[:, 1] += (amplitudes * np.exp(2j * np.pi * 3 * np.arange(len(samples)) / CHANNELS))[:, None]
    return as_samples(voltages)


@pytest.mark.parametrize("gain", [0.25, 1, 3])
def test_a_line_is_flagged_where_it_is_clipped_even_if_it_shines_only_briefly(bed, gain):
    """A channel has 4.5 times its amplitude. The gains decide whether the beams clip it."""
    night = Observatory(bed, 2)
    np.save(night.folder / "gains.npy", np.full((6, 2, CHANNELS), gain, np.complex64))
    write_array(night.folder, dict(gains="gains.npy"))
    write_scans(
        night.folder, scan("faint", 0, 0.25), scan("beams", 0.5, 0.25), scan("image", 1, 0.5, record=IMAGE)
    )
    night.start()
    amplitudes = np.zeros(7 * GRID)
    amplitudes[:GRID], amplitudes[2 * GRID + 512 :][:256], amplitudes[5 * GRID + 512 :][:256] = 15, 60, 60
    night.feed(with_line(sky("A", 0, 1.75, strength=0), amplitudes))
    night.finish(3)

    for name, is_clipped in ("faint", gain > 1), ("beams", gain >= 1):
        assert night.verdict(name).endswith(": complete") != is_clipped, night.log()
        assert ("its beams are clipped in k1 x, k1 y at" in night.verdict(name)) == is_clipped
    assert "its visibilities are clipped in k1 x, k1 y at 1400.00307 MHz, from" in night.verdict("image")
    data = visibilities(night, "image")
    assert np.argwhere(data.get_flags(0, 1, "xy")).tolist() == [[1, CHANNELS // 2 + 3]]
    assert not data.get_flags(0, 2).any()


def test_a_steady_line_is_flagged_by_a_program_without_levels(bed):
    night = Observatory(bed, 2)
    without_outputs(night.folder, "levels")
    write_scans(night.folder, scan("image", 0, 0.25, record=IMAGE))
    night.start()
    night.feed(with_line(sky("A", 0, 0.5), 50))
    night.finish(3)
    assert np.argwhere(visibilities(night, "image").get_flags(1, 4, "xx")).tolist() == [
        [0, CHANNELS // 2 + 3]
    ]


@pytest.mark.parametrize("frame", [1024, 128], ids=["no state", "a running total"])
def test_what_lost_input_has_touched_is_flagged(bed, frame):
    """The flags follow their samples, and three of five nodes go in between."""
    night = Observatory(bed, cluster=start(bed, 5))
    write_array(night.folder, dict(give_up_after=1))
    path = night.folder / "night.toml"
    path.write_text(path.read_text().replace(f"frame = {GRID}", f"frame = {frame}"))
    write_scans(night.folder, scan("image", 0, 2.5, record=IMAGE), scan("beams", 2.5, 1))
    night.start()
    night.feed(sky("A", 0, 1))
    antennas, arrived = night.sources
    antennas.send(sky("A", 1, 3.25))
    antennas.flush(timeout=120)
    held = blocks(bed)
    kill(bed, *(names := sorted(held, key=held.get)[-3:]), wipe=True)
    await_state(bed, "down", *names)
    arrived.send(np.ones((9 * GRID // CHANNELS, 6, 2), np.uint8))
    night.feed(sky("A", 3.25, 4))
    night.close()
    night.process.wait(120)
    losses = night.cluster.status()["run"]["losses"]
    # The first second may have been computed before.
    lost = [
        it
        for loss in losses
        for part in loss["input"]
        if part["input"] == "antennas"
        for it in part["tokens"]
    ]
    lost = [(max(first, RATE), end) for first, end in lost if end > RATE]
    require(lost, "samples to be lost")

    night.finish(3)
    for name, begins, ends in ("image", 0, 2.5), ("beams", 2.5, 3.5):
        if any(first < ends * RATE and begins * RATE < end for first, end in lost):
            assert "its input was lost" in night.verdict(name), night.log()
    data = visibilities(night, "image")
    fluxes, is_flagged = data.get_data(0, 4, "xx").real.mean(axis=1), data.get_flags(0, 4, "xx").all(axis=1)
    assert all(is_flagged[first // GRID] for first, _ in lost if first < 10 * GRID)
    assert np.allclose(fluxes[~is_flagged], 200, rtol=0.15)
