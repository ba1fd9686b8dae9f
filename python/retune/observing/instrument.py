"""A telescope with its program and the night's clock. It turns times into positions, and positions into tokens."""

from __future__ import annotations

import copy
import hashlib
import json
import math
from fractions import Fraction

import numpy as np

from retune.labels import span_between
from retune.observing.settings import ScheduleError
from retune.observing.telescope import Telescope
from retune.program import Program
from retune.tracking import Tracker

CORRELATOR = ("visibilities", "counts")
"""The outputs from which UVH5 files and calibrations are made."""
REAL, LEVELS = "real", "levels"
"""The outputs that show which samples were lost, and which spectra were clipped."""
_SAMPLES = {"ci8": "complex", "ci16": "complex", "i8": "real", "i16": "real"}


class Instrument:
    def __init__(self, telescope: Telescope, start: np.datetime64, text: str | None = None) -> None:
        """`text` is a program to use in place of that in the telescope's file."""
        self.telescope, self.start, self._samples = telescope, start, "complex"
        # A power of two leaves room to correct a cable without a new run.
        max_delay = 1 << (self.tracker(0, 0).max_delay - 1).bit_length()
        settings = {
            "antennas": len(telescope.antennas),
            "max_delay": max_delay,
            "sample_rate": telescope.sample_rate,
            "frequency": telescope.frequency,
            "sideband": telescope.sideband,
            "start": start,
        }
        self.program = program = Program._load(telescope.program, text, settings | telescope.parameters)
        self.loaded = program._check()
        self.tables, self.outputs = program.tables, program.outputs
        if not {"delays", "gains", "weights"} <= self.tables.keys():
            raise self._unfit("needs the tables `delays`, `gains` and `weights`")
        self.channels, self.beams = self.tables["weights"].shape[:2]

        probe = copy.deepcopy(program)
        probe.output("channelize", probe.stream("channelize"), overwrite=True)
        self._spectra = probe.labels("channelize")
        self._samples = _SAMPLES.get(next(iter(program.inputs.values())).element, "")
        self.spectrum = self.channels * (2 if self._samples == "real" else 1)
        """The positions from one spectrum to the next."""
        self.frequencies = telescope.band(self._samples).frequencies(self.channels)
        """Of each channel, in hertz."""
        is_direct = self._samples and self._step(self._spectra.interval) == self.spectrum
        labelled = self._spectra.frequencies
        if not is_direct or labelled is None or not np.allclose(labelled, self.frequencies, rtol=1e-12):
            raise self._unfit(
                "must give its input, of 8 or 16 bits and with its `band`, straight to `channelize`"
            )

        self._late = span_between(start, self._spectra.start)
        self.overhang = round(2 * float(self._late / np.timedelta64(1, "s")) * telescope.sample_rate)
        """The samples that a spectrum needs beyond its own, for the filter and the delays."""
        self._labels = {output: program.labels(output) for output in self.outputs}
        self.steps = {output: self._step(labels.interval) for output, labels in self._labels.items()}
        """For each output, the positions from one token to the next."""
        self.grid = math.lcm(self.spectrum, *(step.numerator for step in self.steps.values()))
        """Scans begin and end at multiples of this, where every output begins a token."""
        feeds = len(telescope.antennas), 2
        shapes = {REAL: feeds, LEVELS: (2, *feeds, self.channels)}
        self.monitors = [it for it in shapes if it in self.outputs and self.outputs[it].shape == shapes[it]]
        """Those of the two that the program has. Every scan records them until it has been judged."""
        if LEVELS in self.monitors and self.steps.get(CORRELATOR[0]) not in (None, self.steps[LEVELS]):
            raise self._unfit(f"must give `{LEVELS}` once for each output of `{CORRELATOR[0]}`")

    @property
    def setup(self) -> str:
        """A digest of all that the labels and values of a UVH5 file take from the array's file and the program."""
        it, steps = self.telescope, [str(self.steps.get(output)) for output in CORRELATOR]
        facts = it.name, it.antennas, it.geometry, it.polarisations, it.sample_rate, steps, self.overhang
        return hashlib.sha256(json.dumps(facts).encode() + self.frequencies.tobytes()).hexdigest()

    def tracker(self, ra: float, dec: float) -> Tracker:
        it = self.telescope
        clock = {"start": str(self.start), "sample_rate": it.sample_rate, "samples": self._samples}
        return Tracker(it.places, ra, dec, band=it.band(self._samples), cables=it.cables, **clock)  # type: ignore[arg-type]

    def position(self, since: np.timedelta64) -> int:
        """The multiple of the grid whose tokens begin nearest to the moment that is so long after `start`."""
        seconds = float((since - self._late) / np.timedelta64(1, "s"))
        return round(seconds * self.telescope.sample_rate / self.grid) * self.grid

    def time(self, position: float) -> np.datetime64:
        """When the tokens at a position begin, as the headers of files say it."""
        return np.datetime64(self._spectra.times([position / self.spectrum])[0])

    def utc(self, position: float) -> str:
        return f"{np.datetime_as_string(self.time(position), 'ms')}Z"

    def sample(self, position: float) -> float:
        """The sample at that time, which lies in the middle of the overhang."""
        return position + self.overhang / 2

    def tokens(self, output: str, start: int, end: int) -> range:
        """Those whose spectra all lie between two positions."""
        return range(math.ceil(start / self.steps[output]), math.floor(end / self.steps[output]))

    def check_gains(self) -> None:
        """Reads the file of first gains, if there is one. Only a program that has yet to be submitted needs it."""
        self.program.table("gains")

    def check_recording(self, output: str, extension: str) -> None:
        """Raises `ValueError` unless files of this kind can hold an output, and say truly what it is of."""
        if extension == "uvh5":
            feeds = 2 * len(self.telescope.antennas)
            shapes = [(channels, feeds * (feeds + 1) // 2, 2) for channels in (self.channels, 1)]
            found = [self.outputs[it].shape for it in CORRELATOR if it in self.outputs]
            if output != CORRELATOR[0] or found != shapes or len({self.steps[it] for it in CORRELATOR}) > 1:
                raise ValueError(
                    "that needs the outputs `visibilities` and `counts`, as programs/night.toml has them"
                )
        self.loaded.check_recording(output, f"{{beam}}.{extension}", self.telescope.polarisations)
        # Each further spectrum that a token sees moves its time by half of one. Whole stretches of flags move it less.
        apart = abs(span_between(self._spectra.start, self._labels[output].start)) / np.timedelta64(1, "s")
        if extension != "npy" and 2 * apart * self.telescope.sample_rate > self.spectrum - 1:
            raise ValueError(
                f"the tokens of `{output}` overlap or are delayed, so some would mix two scans; record it as .npy"
            )

    def _step(self, interval: float) -> Fraction:
        return Fraction(interval * self.telescope.sample_rate).limit_denominator(1 << 16)

    def _unfit(self, problem: str) -> ScheduleError:
        return ScheduleError(f"{self.telescope.program} {problem}, as programs/night.toml does")
