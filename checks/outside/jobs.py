"""What a run computes: wrapping sums of words, or the search chain. Clients, operator and judge treat both alike."""

import functools
from collections.abc import Iterator
from pathlib import Path

import arithmetic
import model
import numpy as np

Steps = list[tuple[int, int]]
"""Rising positions, each with the value that holds from there on."""

SEARCH = Path(__file__).absolute().parents[2] / "programs/search.toml"
ANTENNAS, CHANNELS, TAPS, BEAMS, VERSIONS = 32, 64, 8, 8, 3
BLOCK = 4096
SPECTRA = BLOCK // CHANNELS
LONG_INTEGRATE = 20011
"""A prime, so that outputs end inside frames. One output covers 82 MB of input."""
MOODS = ((0, 1, 2), (2, 3, 4), (3, 4, 5), (6, 7), (1, 4, 8, 9), range(10))
"""The blocks that a source picks from, for a spell of a few frames."""
SPELL = 21


class Words:
    """The programs of model.py."""

    input, sources, over, spacing = "x", 2, model.OVER, model.FRAME
    some = {"lane": range(5, 21)}
    visitors = ["accumulate", "accumulate", "scale"]

    def __init__(self, settings: dict) -> None:
        self.settings, self.width = settings, settings["lanes"] // 2

    def write(self, folder: Path) -> list[str]:
        """Writes `host.toml` and the guests, and returns the flags that `submit` needs for them."""
        model.write_programs(folder, **self.settings)
        return []

    def part(self, source: int) -> dict[str, range]:
        if self.settings["rectangles"]:
            return {"half": range(source, source + 1)}
        return {"lane": range(source * self.width, (source + 1) * self.width)}

    def samples(self, source: int, life: int, first: int, end: int) -> np.ndarray:
        tokens = model.samples(first, np.full(end - first, life, np.uint32), self.width)
        return tokens[..., None] if self.settings["rectangles"] else tokens

    def table(self, version: int) -> tuple[str, np.ndarray]:
        return "key", model.key(version, self.settings["lanes"])

    def count(self, end: int) -> int:
        """How many tokens of `plain` a stream of that length makes."""
        return end // self.over

    def guest(self, kind: str, tokens: np.ndarray) -> np.ndarray:
        return model.GUESTS[kind][1](tokens)


class Chain:
    """programs/search.toml, whose beams are called `plain` and whose peaks `loop`. Without state it is the standard chain.

    A source's stream is a seeded sequence of picks from ten blocks, which makes the right answer cheap. Each life picks
    differently, so the output shows whose bytes were kept. The blocks run from silent to loud, since sources pack them.
    `long` sums each output in parts, and `large` has one in each frame.
    """

    input, sources = "antennas", 4
    edges, some = (0, 1, 4, 13, 32), {"beam": range(2, 5)}
    visitors = ["peak"]

    def __init__(self, settings: dict) -> None:
        self.seed, self.kind, self.has_state = settings["seed"], settings["chain"], settings["state"]
        self.integrate = SPECTRA if self.kind == "short" else LONG_INTEGRATE
        self.over = self.integrate * CHANNELS
        self.spacing = max(self.over, 8 * BLOCK)
        dice = np.random.default_rng(self.seed)
        self.blocks = weather(dice)
        gains = dice.normal(0, 0.5, (VERSIONS, ANTENNAS, CHANNELS, 2)).astype(np.float32)
        # Some channels are turned up, so that a slip in a faint sample is not rounded away.
        gains *= dice.choice([1, 1, 8, 64], (ANTENNAS, CHANNELS, 1))
        weights = dice.integers(-128, 128, (VERSIONS, CHANNELS, BEAMS, ANTENNAS, 2), np.int8)
        self.tables = {"gains": gains.view(np.complex64)[..., 0], "weights": weights}

    def write(self, folder: Path) -> list[str]:
        text = SEARCH.read_text().split("[outputs]" if self.has_state else "[stages.baseline]")[0]
        text += '[outputs]\nplain = "detect"\n' + 'loop = "peak"\n' * self.has_state
        (folder / "host.toml").write_text(f"frame = {8 * BLOCK}\n" * (self.kind == "long") + text)
        (folder / "peak.toml").write_text(
            f'[inputs]\nfeed = "f32[beam={BEAMS}, channel={CHANNELS}]"\n[stages]\nbaseline = {{ from = "feed" }}\n'
            f'peak = {{ from = "baseline", integrate = {self.integrate} }}\n[outputs]\nout = "peak"\n'
        )
        sizes = dict(antennas=ANTENNAS, channels=CHANNELS, taps=TAPS, beams=BEAMS, integrate=self.integrate)
        for name, versions in self.tables.items():
            sizes[name] = folder / f"{name}.npy"
            np.save(sizes[name], versions[0])
        return [f"-D{key}={value}" for key, value in sizes.items()]

    def part(self, source: int) -> dict[str, range]:
        return {"antenna": range(*self.edges[source : source + 2])}

    def antennas(self, source: int) -> slice:
        return slice(*self.edges[source : source + 2])

    def pick(self, source: int, life: int, block: int) -> int:
        mood = MOODS[hash((self.seed, source, block // SPELL)) // 7 % len(MOODS)]
        return mood[hash((self.seed, source, life, block)) // 7 % len(mood)]

    def samples(self, source: int, life: int, first: int, end: int) -> np.ndarray:
        blocks = range(first // BLOCK, (end - 1) // BLOCK + 1)
        whole = [self.blocks[self.pick(source, life, at)][:, self.antennas(source)] for at in blocks]
        return np.concatenate(whole)[first % BLOCK :][: end - first]

    def table(self, version: int) -> tuple[str, np.ndarray]:
        name = list(self.tables)[version % 2]
        return name, self.tables[name][version % VERSIONS]

    def count(self, end: int) -> int:
        return max((end // CHANNELS - TAPS + 1) // self.integrate, 0)

    def guest(self, _: str, beams: np.ndarray) -> np.ndarray:
        return arithmetic.peaks(beams, self.integrate) if len(beams) else beams[:, :, 0]

    def outputs(self, lives: list[Steps], versions: dict[str, Steps], end: int) -> dict[str, np.ndarray]:
        """`lives` says whose samples stand where, for each source."""
        gains, weights = (
            self.tables["gains"],
            self.tables["weights"].astype(np.float32).view(np.complex64)[..., 0],
        )
        reach = BLOCK + (TAPS - 1) * CHANNELS
        by_spectrum = {
            table: [(-(-at // CHANNELS), version % VERSIONS) for at, version in steps]
            for table, steps in versions.items()
        }

        @functools.cache
        def of_pair(one: int, other: int) -> list[np.ndarray]:
            samples = np.concatenate([self.blocks[one], self.blocks[other]])[:reach]
            spectra = arithmetic.channelize(samples, CHANNELS, TAPS)
            return [arithmetic.correct(spectra, each) for each in gains]

        def voltages(source: int, block: int, version: int) -> np.ndarray:
            parts = list(spans(lives[source], block * BLOCK, block * BLOCK + reach))
            if len(parts) == 1:
                pair = (self.pick(source, parts[0][2], at) for at in (block, block + 1))
                return of_pair(*pair)[version][:, self.antennas(source)]
            samples = np.concatenate([self.samples(source, life, *span) for *span, life in parts])
            spectra = arithmetic.channelize(samples, CHANNELS, TAPS)
            return arithmetic.correct(spectra, gains[version][self.antennas(source)])

        def powers(first: int, last: int) -> Iterator[np.ndarray]:
            """Of those spectra, in parts that each lie within one block."""
            for block in range(first // SPECTRA, (last - 1) // SPECTRA + 1):
                base = block * SPECTRA
                for *span, gain in spans(by_spectrum["gains"], max(base, first), min(base + SPECTRA, last)):
                    array = np.hstack([voltages(source, block, gain) for source in range(self.sources)])
                    for begin, stop, weight in spans(by_spectrum["weights"], *span):
                        part = array[:, :, begin - base : stop - base]
                        yield arithmetic.power(weights[weight], part).astype(np.int64)

        beams = np.empty((self.count(end), BEAMS, CHANNELS), np.float32)
        for at in range(len(beams)):
            beams[at] = sum(powers(at * self.integrate, (at + 1) * self.integrate))
        return {"plain": beams, "loop": self.guest("peak", beams)}


def weather(dice: np.random.Generator) -> np.ndarray:
    """Ten blocks: silent, faint, quiet twice, with spikes, middling, loud twice and bursty twice."""
    shape = (BLOCK, ANTENNAS, 2)
    time, antenna, _ = np.indices(shape)
    levels = [0, 0.4, 2, 6, 3, 20, 90, 90, np.where(time % 1500 < 900, 2, 90), 2.0 ** (antenna % 8)]
    noise = [np.clip(np.rint(dice.normal(0, level, shape)), -128, 127) for level in levels]
    spikes = dice.random(shape) < 0.004
    noise[4][spikes] = dice.choice([-128, -65, -33, -17, 16, 32, 64, 127], spikes.sum())
    return np.array(noise, np.int8)


def overwritten(steps: Steps, first: int, end: int, value: int) -> Steps:
    if first >= end:
        return steps
    resumed = next(old for at, old in reversed(steps) if at <= end)
    before, after = [it for it in steps if it[0] < first], [it for it in steps if it[0] > end]
    return [*before, (first, value), (end, resumed), *after]


def spans(steps: Steps, first: int, end: int) -> Iterator[tuple[int, int, int]]:
    """Cuts a stretch where the value changes."""
    value = steps[0][1]
    for position, following in steps:
        if position >= end:
            break
        if position > first:
            yield first, position, value
            first = position
        value = following
    yield first, end, value


def job_of(settings: dict) -> Words | Chain:
    return (Chain if settings["chain"] else Words)(settings)
