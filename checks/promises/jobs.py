"""What is sent, and what must come back.

A source's stream is a seeded sequence of picks from a few random blocks, which makes the right answer cheap.
Each life of a source picks differently, as a live one would, so the output shows whose bytes were kept.
The blocks run from silent to loud, because sources pack what is small.
"""

import functools
import zlib
from pathlib import Path

import model
import numpy as np

HERE = Path(__file__).absolute().parent
BLOCK, VERSIONS = 4096, 3
MOODS = ((0, 1, 2), (2, 3, 4), (3, 4, 5), (6, 7), (1, 4, 8, 9), range(10))
"""The blocks that a source picks from, for a spell of a few frames."""
SPELL = 21
LANES, CHANNELS, TAPS, BEAMS = 32, 64, 8, 8
INTEGRATE = BLOCK // CHANNELS
LONG_INTEGRATE = 20011
"""A prime, so that outputs end inside frames. One output covers 82 MB of input."""
TRAIL = 12
"""Seconds by which the subscription `trailing` stays behind the clock."""


class Job:
    def __init__(self, name, seed):
        self.name, self.seed = name, seed
        self.random = np.random.default_rng([seed, zlib.crc32(name.encode())])

    def program_file(self, folder):
        """`long` is `large` with short frames, so that it is summed in parts. `large` has one output in each frame."""
        if self.name != "long":
            return self.program
        (folder / "long.toml").write_text(f"frame = {self.frame}\n{self.program.read_text()}")
        return folder / "long.toml"

    def pick(self, source, life, block):
        mood = MOODS[hash((self.seed, source, block // SPELL)) // 7 % len(MOODS)]
        return mood[hash((self.seed, source, life, block)) // 7 % len(mood)]

    def weather(self, width):
        """Ten blocks of signed bytes: silent, faint, quiet twice, with spikes, middling, loud twice, bursty twice."""
        shape = (BLOCK, LANES, width)
        time, lane, _ = np.indices(shape)
        levels = [0, 0.4, 2, 6, 3, 20, 90, 90, np.where(time % 1500 < 900, 2, 90), 2.0 ** (lane % 8)]
        noise = [np.clip(np.rint(self.random.normal(0, level, shape)), -128, 127) for level in levels]
        spikes = self.random.random(shape) < 0.004
        noise[4][spikes] = self.random.choice([-128, -65, -33, -17, 16, 32, 64, 127], spikes.sum())
        return np.array(noise, np.int8)

    def samples(self, source, life, first, end):
        lanes = slice(*self.slices[source])
        return np.concatenate(
            [
                self.blocks[self.pick(source, life, k)][max(first - k * BLOCK, 0) : end - k * BLOCK, lanes]
                for k in range(first // BLOCK, (end - 1) // BLOCK + 1)
            ]
        )

    def sent(self, source, starts, first, end):
        """`starts` lists (position, life) for the lives that wrote a source's stream."""
        return np.concatenate([self.samples(source, life, a, b) for a, b, life in spans(starts, first, end)])


def overwritten(steps, first, end, value):
    """A rising list of (position, value), with `value` in [first, end)."""
    beyond = [(end, next(v for at, v in reversed(steps) if at <= end)), *(s for s in steps if s[0] > end)]
    return [*(s for s in steps if s[0] < first), (first, value), *beyond] if first < end else steps


def spans(steps, first, end):
    """Cuts [first, end) where a rising list of (position, value) changes."""
    value = steps[0][1]
    for position, following in steps:
        if position >= end:
            break
        if position > first:
            yield first, position, value
            first = position
        value = following
    yield first, end, value


class Chain(Job):
    input, token_bytes, frame = "antennas", 2 * LANES, 32768
    slices = ((0, 1), (1, 4), (4, 13), (13, 32))

    def __init__(self, name, seed):
        super().__init__(name, seed)
        searches = name in ("search", "long", "large")
        self.integrate = LONG_INTEGRATE if name in ("long", "large") else INTEGRATE
        self.spacing = self.integrate * CHANNELS
        self.program = HERE / "../../programs" / ("search.toml" if searches else "kestrel.toml")
        self.defines = {
            "antennas": LANES,
            "channels": CHANNELS,
            "taps": TAPS,
            "beams": BEAMS,
            "integrate": self.integrate,
        }
        self.blocks = self.weather(2)
        gains = self.random.normal(0, 0.5, (VERSIONS, LANES, CHANNELS, 2)).astype(np.float32)
        # Some channels are turned up, so that a slip in a faint sample is not rounded away.
        gains *= self.random.choice([1, 1, 8, 64], (LANES, CHANNELS, 1))
        weights = self.random.integers(-128, 128, (VERSIONS, CHANNELS, BEAMS, LANES, 2), np.int8)
        self.tables = {"gains": gains.view(np.complex64)[..., 0], "weights": weights}
        self.readers = [("whole", "beams", None), ("part", "beams", ("beam", 2, 5))]
        if searches:
            self.readers += [("whole", "peaks", None), ("part", "peaks", ("beam", 7, 8))]

    def answer(self, starts, versions, end):
        weights = self.tables["weights"].astype(np.float32).view(np.complex64)[..., 0]
        reach = BLOCK + (TAPS - 1) * CHANNELS

        @functools.cache
        def of_pair(one, other):
            samples = np.concatenate([self.blocks[one], self.blocks[other]])[:reach]
            return [model.correct(x, g) for x in [model.channelize(samples, CHANNELS, TAPS)] for g in gains]

        def voltages(source, k, version):
            lanes, first = slice(*self.slices[source]), k * BLOCK
            (_, _, life), *others = spans(starts[source], first, first + reach)
            if not others:
                pair = self.pick(source, life, k), self.pick(source, life, k + 1)
                return of_pair(*pair)[version][:, lanes]
            x = model.channelize(self.sent(source, starts[source], first, first + reach), CHANNELS, TAPS)
            return model.correct(x, gains[version][lanes])

        gains = self.tables["gains"]
        by_spectrum = {t: [(-(-at // CHANNELS), v) for at, v in steps] for t, steps in versions.items()}

        def powers(first, last):
            """Of the spectra [first, last), in parts that each lie within one block."""
            for k in range(first // INTEGRATE, (last - 1) // INTEGRATE + 1):
                base = k * INTEGRATE
                for a, b, g in spans(by_spectrum["gains"], max(base, first), min(base + INTEGRATE, last)):
                    v = np.concatenate([voltages(source, k, g) for source in range(len(self.slices))], axis=1)
                    for c, d, w in spans(by_spectrum["weights"], a, b):
                        yield model.power(weights[w], v[:, :, c - base : d - base]).astype(np.int64)

        count = max((end // CHANNELS - TAPS + 1) // self.integrate, 0)
        beams = np.empty((count, BEAMS, CHANNELS), np.float32)
        for k in range(count):
            beams[k] = sum(powers(k * self.integrate, (k + 1) * self.integrate))
        return {"beams": beams, "peaks": model.peaks(beams, self.integrate) if count else beams[:, :, 0]}


class Loop(Job):
    input, token_bytes, frame = "words", 4 * LANES, 8192
    slices = ((0, 5), (5, 32))
    program, defines = HERE / "loop.toml", {}
    readers = (("whole", "sums", None), ("part", "sums", ("lane", 3, 9)))
    spacing, delay = 1000, 9001

    def __init__(self, name, seed):
        super().__init__(name, seed)
        self.blocks = self.weather(4).view(np.uint32)[..., 0]
        self.tables = {"key": self.random.integers(0, 2**32, (VERSIONS, LANES), np.uint32) | 1}
        if name == "trailing":
            self.readers += (("trailing", "sums", None),)

    def answer(self, starts, versions, end):
        back, total = np.zeros((self.delay, LANES), np.uint32), np.uint32(0)
        left, sums = back[:0], [back[:0]]
        for first in range(0, end, self.delay):
            last = min(first + self.delay, end)
            fresh = np.hstack([self.sent(s, starts[s], first, last) for s in range(len(self.slices))])
            keys = [
                np.tile(self.tables["key"][v], (b - a, 1)) for a, b, v in spans(versions["key"], first, last)
            ]
            stirred, total = model.stir(fresh, np.concatenate(keys), back[: last - first], total)
            back, left = stirred * np.uint32(3), np.concatenate([left, stirred])
            whole = len(left) // self.spacing * self.spacing
            sums.append(left[:whole].reshape(-1, self.spacing, LANES).sum(axis=1, dtype=np.uint32))
            left = left[whole:]
        return {"sums": np.concatenate(sums)}


JOBS = {
    "standard": Chain,
    "search": Chain,
    "feedback": Loop,
    "fixed": Chain,
    "long": Chain,
    "large": Chain,
    "trailing": Loop,
    "guests": Chain,
}


def make(name, seed):
    return JOBS[name](name, seed)
