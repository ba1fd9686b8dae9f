"""The files of beams have the Stokes parameters of the sky, also in a lower sideband."""

import numpy as np
import pytest
from array_site import ROOT, wait_for
from night_kit import CHANNELS, as_samples, stokes_in

WAVE = np.array([1, 0.6 * np.exp(1j)])
TRUTH = np.array([1 + 0.6**2, 1 - 0.6**2, 1.2 * np.cos(1), 1.2 * np.sin(1)]) / (1 + 0.6**2)


def submit(bed, integrate=16, after=""):
    """Returns the cluster, and samples of a lower sideband."""
    text = (ROOT / "programs/stokes.toml").read_text()
    band = 'band = { middle = "frequency", width = "sample_rate", sideband = "lower" }'
    text = text.replace("[inputs]\nantennas =", f"[inputs.antennas]\n{band}\ntoken =")
    if after:
        text = text.replace('beams = "detect"', f'beams = "next"\n[stages.next]\nfrom = "detect"\n{after}')
    (bed.folder / "lower.toml").write_text("frame = 256\n" + text)
    cluster, sizes = bed.start(2), dict(antennas=1, beams=1, channels=CHANNELS, taps=4, integrate=integrate)
    assert (
        bed.run(
            "submit", bed.folder / "lower.toml", *(f"-D{key}={it}" for key, it in sizes.items())
        ).returncode
        == 0
    )
    signal = np.random.default_rng(0).normal(0, 15, (1 << 15, 1, 1, 2)) @ [1, 1j]
    return cluster, as_samples((signal * WAVE).conj())


@pytest.mark.parametrize(
    "name, integrate, after",
    [("a.fil", 16, ""), ("a.dada", 512, ""), ("a.fil", 4, 'kind = "mean"\nover = 128')],
    ids=["short", "long", "averaged"],
)
def test_v_has_the_sign_of_the_sky(bed, name, integrate, after):
    cluster, samples = submit(bed, integrate, after)
    cluster.feed("antennas", samples, close=True)
    done = bed.run("read", "beams", "--to", bed.folder / name)
    assert done.returncode == 0, done.stderr
    found = stokes_in(bed.folder / name)
    assert np.allclose(found / found[0], TRUTH, atol=0.02)


def test_parameters_whose_signs_a_later_stage_may_have_changed_are_refused(bed):
    submit(bed, after='kind = "magnitude"')
    done = bed.run("read", "beams", "--to", bed.folder / "a.fil")
    assert done.returncode == 1 and "Stokes" in done.stderr and not (bed.folder / "a.fil").exists()


@pytest.mark.parametrize("is_old", [False, True])
def test_a_file_that_is_continued_keeps_the_signs_that_it_was_begun_with(bed, is_old):
    cluster, samples = submit(bed)
    path, provenance = bed.folder / "a.fil", bed.folder / ".a.fil.retune"
    cluster.feed("antennas", samples[:4096])
    bed.spawn("reader", bed.command("read", "beams", "--to", path))
    wait_for("15 safe spectra", lambda: provenance.exists() and "tokens = 15\n" in provenance.read_text())
    bed.processes["reader"].kill()
    bed.processes["reader"].wait()
    if is_old:
        provenance.write_text(provenance.read_text().replace("is_converted = true\n", ""))
    cluster.feed("antennas", samples[4096:], close=True)
    assert bed.run("read", "beams", "--to", path).returncode == 0
    later = np.frombuffer(path.read_bytes()[-100 * 4 * CHANNELS * 4 :], "<f4").reshape(-1, 4, CHANNELS)
    assert (later[:, 3] < 0).all() if is_old else (later[:, 3] > 0).all()
