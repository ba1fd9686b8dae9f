"""Filterbanks carry the source's name and each beam's pointing, and can have eight bits."""

import numpy as np
import pytest
import your
from array_site import BEAMS, CHANNELS, INTEGRATE, TAPS, noise, wait_for

TOKEN = CHANNELS * INTEGRATE


def opened(site, name):
    return your.Your(str(site.folder / name))


def source_in(site, name):
    header = opened(site, name).your_header
    return header.source_name, pytest.approx(header.ra_deg), pytest.approx(header.dec_deg)


def spectra_in(site, name):
    file = opened(site, name)
    return file.get_data(0, file.your_header.nspectra)


def test_each_observation_names_its_own_source_and_options_overrule_it(site):
    site.submit("kestrel", source_name="B0329+54", source_ra="03:33:00", source_dec="+54:34:48")
    second = "-D source_name=J0835-4510 -D source_ra=128.8 -D source_dec=-45d10m30s"
    plain = site.program.split(" -D source_name")[0]
    assert "no declination" in site.refusal(f"replace {plain} -D source_ra=1 -D source_dec=91")
    held = "--subscription default --subscription one --subscription each"
    site.retune(f"replace {plain} --name vela --at {8 * TOKEN} {second} {held}")
    site.save("in.npy", noise(20 * TOKEN))
    site.retune("feed antennas --from in.npy --close")
    np.savetxt(site.folder / "beams.txt", [(10 + beam, -20.5 - beam) for beam in range(BEAMS)])
    np.savetxt(site.folder / "few.txt", [(1, 2), (3, 4)])

    assert "2 pointings" in site.refusal("read beams --to x{beam}.fil --pointings few.txt")
    assert "only for .fil" in site.refusal("read beams --to x.npy --bits 8")
    site.retune("read beams --to first{beam}.fil")
    site.retune("read vela.beams --to vela{beam}.fil")
    site.retune(
        "read vela.beams --subscription one --to one{beam}.fil --source-name X --ra 1:00:00 --dec -1:30:00"
    )
    site.retune(
        "read vela.beams --subscription each --to each{beam}.fil --slice beam=2..4 --pointings beams.txt"
    )
    assert source_in(site, "first1.fil") == ("B0329+54", 53.25, 54.58)
    assert source_in(site, "vela1.fil") == ("J0835-4510", 128.8, -45.175)
    assert source_in(site, "one1.fil") == ("X", 15, -1.5)
    assert source_in(site, "each3.fil") == ("J0835-4510", 13, -23.5)
    before, after = (opened(site, name).your_header for name in ("first0.fil", "vela0.fil"))
    assert (after.tstart - before.tstart) * 86400 == pytest.approx(before.nspectra * before.tsamp, abs=2e-6)


def test_eight_bits_follow_from_the_first_spectra_that_are_not_zeros_wherever_the_reader_is_killed(site):
    site.submit("kestrel", "--subscription default --subscription floats", frame=4 * TOKEN)
    samples = noise(400 * TOKEN + TAPS * CHANNELS)
    samples[: 10 * TOKEN + TAPS * CHANNELS] = 0
    command = "read beams --to bytes{beam}.fil --bits 8"

    def confirmed():
        return next(it["confirmed"] for it in site.mark("subscriptions") if it["name"] == "default")

    for start, end in ((0, 100), (100, 300)):
        site.save(f"{start}.npy", samples[start * TOKEN : end * TOKEN])
        site.retune(f"feed antennas --from {start}.npy")
        reader = site.start(command)
        wait_for("the reader to catch up", lambda end=end: confirmed() >= end - 8)
        reader.kill()
        reader.wait()
    site.save("rest.npy", samples[300 * TOKEN :])
    site.retune("feed antennas --from rest.npy --close")
    site.retune(command)
    site.retune("read beams --to floats{beam}.fil --subscription floats")

    floats, found = spectra_in(site, "floats5.fil").astype(float), spectra_in(site, "bytes5.fil")
    assert (found.dtype, found.shape, opened(site, "bytes5.fil").your_header.nbits) == (
        np.uint8,
        (400, CHANNELS),
        8,
    )
    assert not floats[:10].any() and floats[10].any()
    first = floats[10:266]
    exact = np.clip(128 + 16 * (floats - first.mean(0)) / first.std(0), 0, 255)
    assert np.abs(found - exact).max() < 0.501
    (site.folder / "bytes5.fil.levels").rename(site.folder / "levels.fil")
    assert np.array_equal(spectra_in(site, "levels.fil"), floats[:266])
