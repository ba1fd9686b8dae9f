"""Stores a burst search whose trigger was killed on full disks, in the middle of a sweep. Run it as `stored_run.py`.
It needs the command and the frb.toml of c374c22e, the last release whose trigger had checkpoints.

The sky is made of a few spectra's worth of samples, each used many times, so that the archive is small.
"""

import json
import signal
import time

import numpy as np
from array_site import ROOT, wait_for
from stored_run import make_both

ANTENNAS, CHANNELS, INTEGRATE, TRIALS, BEAMS = 4, 16, 512, 256, 4
SPECTRUM = CHANNELS * INTEGRATE
STEP = 12
"""A burst stays in each channel for so many spectra."""
ENDS = [700, 1300, 1700, 2100]
"""The spectra in which the bursts end. The first is printed before the cut, and the second is under way."""
FED, SPECTRA = 1312, 2560
SIZES = dict(antennas=ANTENNAS, channels=CHANNELS, integrate=INTEGRATE, trials=TRIALS, beams=BEAMS, taps=1)
DEFINES = " ".join(f"-D {name}={value}" for name, value in SIZES.items())
TRIGGER = "trigger --checkpoints checkpoints"


def save_sky(site, start, end):
    random, noises = np.random.default_rng(1), 8
    noise = random.choice([-30, 30], (noises, SPECTRUM, ANTENNAS, 2))
    falling = np.fft.fftshift(np.arange(CHANNELS))[::-1]
    phases = 2 * np.pi * np.outer(falling, np.arange(SPECTRUM)) / CHANNELS
    tones = np.round(2 * np.stack([np.cos(phases), np.sin(phases)], -1))[:, :, None]
    tiles = np.concatenate([noise, noise[np.arange(CHANNELS) % noises] + tones]).astype(np.int8)
    order = random.integers(0, noises, SPECTRA)
    for last in ENDS:
        order[last - CHANNELS * STEP : last] = noises + np.arange(CHANNELS).repeat(STEP)
    site.save("sky.npy", np.concatenate(tiles[order[start:end]]))


def feed(site, start, end, options=""):
    save_sky(site, start, end)
    site.retune(f"feed antennas --from sky.npy {options}")
    (site.folder / "sky.npy").unlink()


def first_half(site, options):
    (site.folder / "program.toml").write_text(
        f"frame = {SPECTRUM}\n{(ROOT / 'programs/frb.toml').read_text()}"
    )
    (site.folder / "out").mkdir()
    site.up(f"--nodes 2 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune(f"submit program.toml {DEFINES}")
    trigger = site.start(TRIGGER)
    feed(site, 0, FED)
    wait_for("a checkpoint", lambda: any(site.folder.glob("checkpoints/*.json")))
    time.sleep(3)
    trigger.send_signal(signal.SIGKILL)
    (site.folder / "out/first.json").write_text(trigger.communicate()[0])
    (site.folder / "status.json").write_text(json.dumps(site.status()["run"], indent=1))


def second_half(site):
    trigger = site.start(TRIGGER)
    feed(site, FED, SPECTRA, "--close")
    lines = site.finish(trigger).splitlines(keepends=True)
    (site.folder / "out/second.json").write_text("".join(it for it in lines if it.startswith("{")))


if __name__ == "__main__":
    make_both("trigger", first_half, second_half)
