"""Stores a night whose scheduler was killed in its second scan, after a calibration. Two more scans are accepted.

    RETUNE=its/retune PYTHONPATH=its/python:tests:tests/kit python3 tests/upgrades/stored_night.py NAME

The archive has the two folders that `stored_run.py` describes. `out` is the night's archive.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
from array_site import wait_for
from night_kit import CHANNELS, PLACES, RATE, scan, sky, write_array, write_scans
from stored_run import make

OBSERVE = "observe array.toml scans.toml --to out --playback"
RECEIVERS = np.exp(2j * np.pi * np.random.default_rng(0).random((len(PLACES), 2)))
CUT = 5.5
"""In seconds, as are the stretches below. Between scans the samples are zeros, so that the archive is small."""
SCANS = [
    scan("calibrator", 0, 1, calibrate=True, record=[]),
    scan("cut", 5, 1, "B", record=["beams.fil", "visibilities.uvh5"]),
    scan("later", 7, 0.5, "C", record=["beams.fil", "visibilities.uvh5"]),
]
FED = 5.75


def feed(site, source, begins, ends, options=""):
    samples = sky(source, begins, ends, RECEIVERS) if source else np.zeros_like(sky("A", begins, ends))
    site.save("antennas.npy", samples)
    site.save("arrived.npy", np.ones((len(samples) // CHANNELS, len(PLACES), 2), np.uint8))
    site.retune(f"feed arrived --from arrived.npy --again {options}")
    site.retune(
        f"feed antennas --from antennas.npy --again --rate {2 * RATE * samples[0].nbytes}B/s {options}"
    )
    for name in "antennas", "arrived":
        (site.folder / f"{name}.npy").unlink()


def first_half(site, options):
    write_array(site.folder)
    write_scans(site.folder, *SCANS)
    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    scheduler = site.start(OBSERVE)
    wait_for("the last scan's tables", lambda: site.status()["run"] and "scan later" in site.retune("tables"))
    feed(site, "A", 0, 1)
    feed(site, None, 1, 1.25)
    wait_for("new gains", (site.folder / "out/calibrator/gains.npy").exists)
    feed(site, None, 1.25, 5)
    feed(site, "B", 5, CUT)
    file = site.folder / "out/cut/beams-0.fil"
    wait_for("spectra in a file", lambda: file.exists() and file.stat().st_size > 1000)
    scheduler.kill()
    feed(site, "B", CUT, FED)


def second_half(site):
    scheduler = site.start(OBSERVE)
    feed(site, "B", FED, 7)
    feed(site, "C", 7, 8, "--close")
    return site.finish(scheduler)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(
            Path(__file__).parent / f"night/{sys.argv[1]}.tar.xz", "", Path(scratch), first_half, second_half
        )
