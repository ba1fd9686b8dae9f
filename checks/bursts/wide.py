"""Compares the triggers of several builds on the same scores, of faint wide bursts among faint disturbances.

Usage: wide.py FIRST_SEED END_SEED RETUNE...
The first build also runs the cluster. The skies of injections.py are added, as `usual`.
"""

import itertools
import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator

import injections
import numpy as np
from injections import Array, Injection, search, tally

import retune

ARRAYS = [Array(1, 64, 200), Array(2, 64, 200), Array(4, 64, 200)]
KINDS = ["clean", "train", "gain", "outage", "pulse"]
EVENTS, SPACING = 40, 1400


def disturb(powers: np.ndarray, kind: str, rng: np.random.Generator) -> None:
    """From the first spectrum on, in the whole band or a part of it."""
    parts = rng.choice([1, 1, 1, 2, 4, 8])
    part = np.split(powers, parts, axis=2)[rng.integers(parts)]
    if kind == "gain":
        part *= (1 + 0.005 * parts * 20 ** rng.random()) ** rng.choice([1, 1, -1])
    elif kind == "outage":
        part[: round(300 ** rng.random())] *= rng.choice([0, 0.75, 0.95])
    elif kind == "pulse":
        width, snr = round(100 ** rng.random()), 4 * 10 ** rng.random()
        part[:width] *= 1 + snr / np.sqrt(64 * part.shape[2] * width)


def sky(array: Array, kind: str, seed: int, has_bursts: bool) -> tuple[np.ndarray, list[Injection]]:
    rng = np.random.default_rng([seed, KINDS.index(kind), array.beams, has_bursts])
    shape = ((EVENTS + 1) * SPACING, array.beams, array.channels)
    powers, bursts = rng.standard_gamma(64, shape, np.float32) / 64, []
    lag = np.linspace(620, 580, array.channels) ** -2.0
    for event in range(EVENTS):
        at = event * SPACING + 600 + int(rng.integers(256))
        disturb(powers[at:], kind, rng)
        beam, trial = int(rng.integers(array.beams)), round(20 * 9 ** rng.random())
        gaps = rng.integers(60, 250, 3) if kind == "train" else [rng.integers(400)]
        for end in at + np.cumsum(gaps) if has_bursts else []:
            width, snr = round(4 * 12 ** rng.random()), 10 * 3 ** rng.random()
            bursts.append(Injection(beam, trial, int(end), width, snr))
            last = end - trial + np.rint(trial * (lag - lag[0]) / np.ptp(lag)).astype(int)
            response = rng.uniform(0.7, 1, array.beams) * rng.choice([0.1, 1, 1, 1])
            response[beam] = 1
            sweep = (last - np.arange(width)[:, None], slice(None), np.arange(array.channels))
            powers[sweep] *= 1 + response * snr / np.sqrt(64 * array.channels * width)
    return powers, bursts


def skies(array: Array, seed: int) -> Iterator[tuple[str, np.ndarray, list[Injection]]]:
    for kind in KINDS:
        yield kind, *sky(array, kind, seed, has_bursts=True)
    for kind in KINDS[2:]:
        yield f"{kind} alone", *sky(array, kind, seed, has_bursts=False)
    for kind in injections.KINDS:
        yield "usual", *injections.sky(array, kind, seed)


def run(*words: str) -> str:
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def main(seeds: range, builds: list[str], folder: str) -> None:
    file, names = f"{folder}/cluster.toml", [f"build{index}" for index in range(len(builds))]
    totals = defaultdict(lambda: [Counter() for _ in builds])
    run(builds[0], "up", "--dir", folder, "--nodes=2", "--cores=1", "--memory=1GiB", "--disk=512MiB")
    try:
        cluster = retune.Cluster(file)
        for array, seed in itertools.product(ARRAYS, seeds):
            for kind, powers, bursts in skies(array, seed):
                cluster.submit(search(array, is_old=False), subscriptions=names)
                cluster.feed("powers", powers, close=True)
                for build, name, total in zip(builds, names, totals[array.beams, kind], strict=True):
                    lines = run(build, "-c", file, "trigger", "--subscription", name).splitlines()
                    total.update(tally(bursts, [json.loads(it) for it in lines]))
                cluster.stop()
    finally:
        run(builds[0], "down", "--dir", folder)
    for (beams, kind), counts in totals.items():
        print(json.dumps({"beams": beams, "kind": kind, "builds": counts}))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(range(int(sys.argv[1]), int(sys.argv[2])), sys.argv[3:], f"{scratch}/cluster")
