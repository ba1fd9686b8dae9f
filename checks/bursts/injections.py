"""Counts the trigger's misses and false alarms on seeded bursts, among steps in gain and outages.

Usage: injections.py FIRST_SEED END_SEED RETUNE [--old]
The search is that of frb.toml, or with --old that of d8f0b98b's.
"""

import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

import retune

BLOCK, EVENTS = 256, 12
KINDS = ["single", "train", "gain", "outage", "subband"]


@dataclass(frozen=True)
class Array:
    beams: int
    channels: int
    trials: int


@dataclass(frozen=True)
class Injection:
    beam: int
    trial: int
    end: int
    width: int
    snr: float

    def matches(self, candidate: dict) -> bool:
        late = candidate["time"] - self.end
        return max(abs(late), abs(late - candidate["trial"] + self.trial)) <= 4 + self.width


ARRAYS = [Array(1, 64, 200), Array(8, 64, 200), Array(16, 256, 512)]


def search(array: Array, is_old: bool) -> retune.Program:
    program = retune.Program()
    powers = program.input("powers", f"f32[beam={array.beams}, channel={array.channels}]")
    white = program.stage("whiten", powers, block=BLOCK, **({} if is_old else {"recover": True})).delayed(
        array.trials - 1
    )
    sums = program.stage("dedisperse", white, trials=array.trials, highest=620e6, lowest=580e6)
    program.output("scores", program.stage("boxcar", sums.delayed(31), block=BLOCK if is_old else 32))
    return program


def spacing(array: Array) -> int:
    """The spectra from one event to the next."""
    return 2 * array.trials + 1800


def sky(array: Array, kind: str, seed: int) -> tuple[np.ndarray, list[Injection]]:
    rng = np.random.default_rng([seed, KINDS.index(kind), array.beams])
    shape = ((EVENTS + 1) * spacing(array), array.beams, array.channels)
    powers, injections = rng.standard_gamma(64, shape, np.float32) / 64, []
    lag = np.linspace(620, 580, array.channels) ** -2.0
    for event in range(EVENTS):
        at = event * spacing(array) + array.trials + 300 + int(rng.integers(BLOCK))
        beam, trial = int(rng.integers(array.beams)), int(rng.integers(array.trials))
        ends = [at + int(rng.integers(900))]
        if kind == "train":
            ends = list(at + np.cumsum(rng.integers(80, 250, rng.integers(2, 6))))
        elif kind == "gain":
            powers[at:] *= rng.uniform(0.9, 1.3)
        elif kind == "outage":
            level, middle = rng.choice([0, 0.75]), at + int(rng.integers(10, 300))
            powers[at:middle] *= level
            powers[middle + rng.choice([0, 10]) : middle + int(rng.integers(300))] *= level
        elif kind == "subband":
            part = np.array_split(np.arange(array.channels), parts := rng.choice([2, 4, 8]))[
                rng.integers(parts)
            ]
            powers[at : at + int(rng.integers(10, 600)), :, part] *= rng.choice([0, 0.75, 1.3])
        for end in ends:
            width, snr = round(2 ** rng.uniform(0, 5.3)), 10 * 15 ** rng.random()
            injections.append(Injection(beam, trial, int(end), width, snr))
            last = end - trial + np.rint(trial * (lag - lag[0]) / np.ptp(lag)).astype(int)
            response = rng.uniform(0, 0.1, array.beams)
            response[beam] = 1
            sweep = (last - np.arange(width)[:, None], slice(None), np.arange(array.channels))
            powers[sweep] *= 1 + response * snr / np.sqrt(64 * array.channels * width)
    return powers, injections


def tally(injections: list[Injection], candidates: list[dict]) -> Counter:
    """A second candidate of one burst is a false alarm."""
    found = sum(any(it.matches(candidate) for candidate in candidates) for it in injections)
    return Counter(bursts=len(injections), missed=len(injections) - found, false=len(candidates) - found)


def main(seeds: range, command: str, is_old: bool, folder: str) -> None:
    def run(*words: str) -> str:
        return subprocess.run([command, *words], check=True, capture_output=True, text=True).stdout

    file, totals = f"{folder}/cluster.toml", defaultdict(Counter)
    run("up", "--dir", folder, "--nodes=2", "--cores=2", "--memory=1GiB", "--disk=2GiB")
    try:
        cluster = retune.Cluster(file)
        for array, kind, seed in (
            (array, kind, seed) for array in ARRAYS for kind in KINDS for seed in seeds
        ):
            powers, injections = sky(array, kind, seed)
            cluster.submit(search(array, is_old))
            cluster.feed("powers", powers, close=True)
            candidates = [json.loads(it) for it in run("-c", file, "trigger").splitlines()]
            totals[array, kind].update(tally(injections, candidates))
            cluster.stop()
    finally:
        run("down", "--dir", folder)
    for case, counts in totals.items():
        print(*case, dict(counts))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(
            range(int(sys.argv[1]), int(sys.argv[2])),
            sys.argv[3],
            "--old" in sys.argv,
            f"{scratch}/cluster",
        )
