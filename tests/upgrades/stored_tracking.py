"""Stores a run whose tracking replacement is half read. Release d8f0b98b counted its time from the replacement's start.

    RETUNE=its/retune PYTHONPATH=tests/kit python3 tests/upgrades/stored_tracking.py NAME

`before` is everything that was on disk when the run was cut off. `after.npy` is what the same release went on to give.
"""

import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
from array_site import ANTENNAS, Site, noise, wait_for

FRAME, FRAMES = 1024, 12


def first_half(site):
    delays = np.zeros((ANTENNAS, 13))
    delays[:, 2], delays[:, 8] = np.linspace(-1e-3, 1e-3, ANTENNAS), np.linspace(0, 1e-3, ANTENNAS)
    site.save("delays.npy", delays)
    for name, samples in zip(("first", "second"), np.split(noise(2 * FRAMES * FRAME) // 8, 2), strict=True):
        site.save(f"{name}.npy", samples)
    site.submit("tracking", nodes=2, disk="32MiB", frame=FRAME, beams=1, max_delay=40, delays="delays.npy")
    site.retune(f"replace {site.program} --name scan2 --at {3 * FRAME}")
    site.retune("feed antennas --from first.npy")
    site.retune("read beams --to old.npy")
    reader = site.start("read scan2.beams --to new.npy")
    wait_for("a part of the replacement's output", lambda: site.mark("floor") > 6 * FRAME)
    reader.kill()


def second_half(site):
    site.retune("feed antennas --from second.npy --close")
    site.retune("read scan2.beams --to new.npy")


def make(archive, folder):
    site = Site(folder / "run")
    site.folder.mkdir()
    try:
        first_half(site)
        site.retune("down --dir cluster")
        shutil.copytree(site.folder, folder / "before", ignore=shutil.ignore_patterns("logs"))
        site.up()
        second_half(site)
    finally:
        site.close()
    with tarfile.open(archive, "x:xz", preset=9) as tar:
        tar.add(folder / "before", "before")
        tar.add(site.folder / "new.npy", "after.npy")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Path(__file__).parent / f"tracking/{sys.argv[1]}.tar.xz", Path(scratch))
