"""Seeded skies of bursts among disturbances, and a count of what the trigger makes of them."""

from collections import Counter
from dataclasses import dataclass
from functools import partial

import numpy as np

import retune

SPACING = 1400
"""The spectra from one disturbance or burst to the next."""


@dataclass(frozen=True)
class Array:
    beams: int
    channels: int = 64
    trials: int = 200

    def search(self):
        program = retune.Program()
        powers = program.input("powers", f"f32[beam={self.beams}, channel={self.channels}]")
        program.output(
            "scores", program.stage("bursts", powers, trials=self.trials, highest=620e6, lowest=580e6)
        )
        return program


@dataclass(frozen=True)
class Injection:
    beam: int
    trial: int
    end: int
    width: int
    snr: float

    def matches(self, candidate):
        late = candidate["time"] - self.end
        return max(abs(late), abs(late - candidate["trial"] + self.trial)) <= 4 + self.width


class Sky:
    """Sums of 64 powers."""

    def __init__(self, array, events, rng):
        self.array, self.rng, self.bursts = array, rng, []
        self.powers = (
            rng.standard_gamma(64, ((events + 1) * SPACING, array.beams, array.channels), np.float32) / 64
        )
        self.starts = [n * SPACING + 400 + array.trials + int(rng.integers(256)) for n in range(events)]

    def inject(self, end, trial, width, snr, beam=None, others=0.0, profile=None, band=None):
        """`others` is what the other beams see of it. It is a boxcar in the whole band, unless it has a shape."""
        beams, channels = self.powers.shape[1:]
        beam = int(self.rng.integers(beams)) if beam is None else beam
        shape = np.outer(
            np.ones(width) if profile is None else profile, np.ones(channels) if band is None else band
        )
        lag = np.linspace(620, 580, channels) ** -2.0
        first = end - width + 1 - trial + np.rint(trial * (lag - lag[0]) / np.ptp(lag)).astype(int)
        response = np.where(np.arange(beams) == beam, 1, others)
        place = first + np.arange(len(shape))[:, None], slice(None), np.arange(channels)
        self.powers[place] *= 1 + shape[..., None] * response * snr / 8 / np.linalg.norm(shape)
        is_alive = self.powers[place][..., beam] > 0
        left = snr * np.linalg.norm(shape * is_alive) / np.linalg.norm(shape)
        self.bursts.append(Injection(beam, trial, int(end), width, float(left)))

    def part_of_band(self, counts):
        parts = self.rng.choice(counts)
        return np.split(self.powers, parts, axis=2)[self.rng.integers(parts)], parts

    def faint_disturbance(self, kind, at):
        rng, (part, parts) = self.rng, self.part_of_band([1, 1, 1, 2, 4, 8])
        if kind == "gain":
            part[at:] *= (1 + 0.005 * parts * 20 ** rng.random()) ** rng.choice([1, 1, -1])
        elif kind == "outage":
            part[at : at + round(300 ** rng.random())] *= rng.choice([0, 0.75, 0.95])
        elif kind == "pulse":
            width, snr = round(100 ** rng.random()), 4 * 10 ** rng.random()
            part[at : at + width] *= 1 + snr / np.sqrt(64 * part.shape[2] * width)

    def strong_disturbance(self, kind, at):
        rng = self.rng
        if kind == "gain":
            self.powers[at:] *= rng.uniform(0.9, 1.3)
        elif kind == "outage":
            level, middle = rng.choice([0, 0.75]), at + int(rng.integers(10, 300))
            self.powers[at:middle] *= level
            self.powers[middle + rng.choice([0, 10]) : middle + int(rng.integers(300))] *= level
        elif kind == "subband":
            self.part_of_band([2, 4, 8])[0][at : at + int(rng.integers(10, 600))] *= rng.choice(
                [0, 0.75, 1.3]
            )

    def lasting_disturbance(self, kind):
        rng, (length, _, channels) = self.rng, self.powers.shape
        if kind == "ripple":
            # Each stretch has a depth, a period and a direction of its own.
            for start in range(0, length, 4 * SPACING):
                stretch = self.powers[start : start + 4 * SPACING]
                in_time = np.arange(len(stretch))[:, None, None] / (80 * 5 ** rng.random())
                across = np.arange(channels) / channels * rng.choice([-1, 1]) * 20 ** rng.random()
                stretch *= 1 + 0.01 * 10 ** rng.random() * np.sin(in_time + across)
        elif kind == "wandering gains":
            self.powers *= np.exp(rng.normal(0, 0.001, (length, 1, channels)).cumsum(axis=0))
        elif kind == "uneven gains":
            for at in self.starts:
                self.powers[at + rng.integers(300) :] *= np.exp(rng.normal(0, 0.1, channels))
        elif kind == "spikes":
            for at in rng.integers(length, size=length // 100):
                self.powers[at : at + rng.integers(1, 20), :, rng.integers(channels)] *= (
                    2 * 10 ** rng.random()
                )
        elif kind == "pulses":
            for start in range(0, length, SPACING):
                (part, _), width = self.part_of_band([1, 1, 2, 4]), int(rng.integers(1, 4))
                for at in range(start, start + SPACING, int(rng.integers(30, 100))):
                    part[at : at + width] *= 1 + rng.uniform(10, 60) / np.sqrt(64 * part.shape[2] * width)
        elif kind == "transmitter":
            self.powers[rng.random(length) < 0.1, :, rng.integers(channels)] *= 30


def faint(kind, sky, has_bursts=True):
    """Wide bursts with an `snr` of 10 to 30, of short sweep, which most beams see."""
    rng = sky.rng
    for at in sky.starts:
        sky.faint_disturbance(kind, at)
        beam, trial = int(rng.integers(sky.array.beams)), round(20 * 9 ** rng.random())
        gaps = rng.integers(60, 250, 3) if kind == "train" else [rng.integers(400)]
        for end in at + np.cumsum(gaps) if has_bursts else []:
            others = rng.uniform(0.7, 1, sky.array.beams) * rng.choice([0.1, 1, 1, 1])
            sky.inject(end, trial, round(4 * 12 ** rng.random()), 10 * 3 ** rng.random(), beam, others)


def bright(kind, sky):
    """Bursts with an `snr` of 10 to 150, of any sweep."""
    rng = sky.rng
    for at in sky.starts:
        sky.strong_disturbance(kind, at)
        beam, trial = int(rng.integers(sky.array.beams)), int(rng.integers(sky.array.trials))
        gaps = rng.integers(80, 250, rng.integers(2, 5)) if kind == "train" else [rng.integers(900)]
        for end in at + np.cumsum(gaps):
            others = rng.uniform(0, 0.1, sky.array.beams)
            sky.inject(end, trial, round(2 ** rng.uniform(0, 5.3)), 10 * 15 ** rng.random(), beam, others)


def shaped(kind, sky, has_bursts=True):
    """Bursts with an `snr` of 12 to 120 that are no narrow boxcars, or lie in a lasting disturbance."""
    rng, channels, trials = sky.rng, sky.array.channels, sky.array.trials
    sky.lasting_disturbance(kind)
    if kind == "dead channels":
        sky.powers *= (is_alive := rng.random(channels) < 0.5)
    for at in sky.starts if has_bursts else []:
        trial, width, shape = int(rng.integers(0.3 * trials, trials)), round(16 ** rng.random()), {}
        if kind == "very wide":
            trial, width = max(trial, 150), int(rng.integers(40, 120))
        elif kind == "scattered":
            shape["profile"] = np.exp(-np.arange(8 * width) / width)
        elif kind == "half band":
            shape["band"] = np.roll(np.arange(channels) < channels // 2, rng.integers(channels // 2))
        elif kind == "dead channels":
            shape["band"] = is_alive
        sky.inject(at + 300, trial, width, 12 * 10 ** rng.random(), **shape)


def pulsar(sky):
    for n in range(4 * len(sky.starts)):
        sky.inject(900 + 50 * n + int(sky.rng.integers(4)), 120, 3, 12 + 3 * 10 ** sky.rng.random(), beam=0)


LASTING = ["ripple", "wandering gains", "uneven gains", "spikes", "transmitter", "pulses"]
KINDS = {
    **{f"faint, {it}": partial(faint, it) for it in ["clean", "train", "gain", "outage", "pulse"]},
    **{f"bright, {it}": partial(bright, it) for it in ["clean", "train", "gain", "outage", "subband"]},
    **{it: partial(shaped, it) for it in ["scattered", "half band", "very wide", "dead channels", *LASTING]},
    "pulsar": pulsar,
    **{f"only {it}": partial(faint, it, has_bursts=False) for it in ["noise", "gain", "outage", "pulse"]},
    **{f"only {it}": partial(shaped, it, has_bursts=False) for it in LASTING},
}


def seeded_sky(array, kind, seed, events=20):
    sky = Sky(array, events, np.random.default_rng([seed, list(KINDS).index(kind), array.beams]))
    KINDS[kind](sky)
    return sky


def tally(sky, candidates):
    """A misplaced candidate is a miss and a false alarm, and a second one of a burst is a false alarm.

    A burst need not be found if an outage has left it an `snr` of under 10.
    """
    found = [it for it in sky.bursts if any(map(it.matches, candidates))]
    due = [it for it in sky.bursts if it.snr >= 10]
    missed, false = sum(it not in found for it in due), max(len(candidates) - len(found), 0)
    return Counter(spectra=len(sky.powers), bursts=len(due), missed=missed, false=false)
