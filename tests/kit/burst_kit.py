"""A small burst search, and a trigger that can be killed and started again."""

import json
import subprocess
from pathlib import Path

from testbed import require

import retune

PROGRAMS = Path(__file__).parents[2] / "programs"
SIZES = dict(antennas=8, channels=64, beams=8, integrate=16, trials=200)
SPECTRUM = SIZES["channels"] * SIZES["integrate"]
"""The samples in one token of `detect`."""
BLOCK = 256 * SPECTRUM
"""The samples in one firing of `bursts`."""


def search(**settings):
    return retune.Program.load(PROGRAMS / "frb.toml", **(SIZES | settings))


def defines(**settings):
    return [f"-D{name}={value}" for name, value in settings.items()]


class Trigger:
    """One `retune trigger` process. The test bed ends it."""

    def __init__(self, bed, *arguments, before=()):
        name = f"trigger{len(bed.processes)}"
        self._lines, self._log = bed.folder / f"{name}.json", bed.folder / f"{name}.log"
        with open(self._lines, "w") as lines, open(self._log, "w") as log:
            command = [*before, *bed.command("trigger", *arguments)]
            self.process = subprocess.Popen(command, stdout=lines, stderr=log, cwd=bed.folder)
        bed.processes[name] = self.process

    def printed(self):
        return [json.loads(line) for line in self._lines.read_text().splitlines()]

    def warnings(self):
        return self._log.read_text()

    def finish(self, status=0):
        """Its candidates, once the stream has ended. With a `status` of None, any will do."""
        self.process.wait(90)
        require(status in (None, self.process.returncode), f"the trigger to end well: {self.warnings()}")
        return self.printed()

    def kill(self):
        self.process.kill()
        self.process.wait()
        return self.printed()


def brief(candidates):
    return [{key: it[key] for key in ("beam", "trial", "time", "width", "snr")} for it in candidates]


def burst(spectrum, trial, amplitude, sample_rate=39.0625e6, frequency=600e6, beam=5):
    """One that ends in this token of `detect`, after a sweep of `trial` tokens."""
    highest, lowest = (
        frequency + sample_rate / 2 - sample_rate / SIZES["channels"],
        frequency - sample_rate / 2,
    )
    dm = trial * SPECTRUM / sample_rate / (4.148808e15 * (lowest**-2 - highest**-2))
    return retune.Burst(spectrum * SPECTRUM, dm, 2 * beam / SIZES["beams"] - 1, amplitude)


def is_of(candidate, burst):
    return candidate["beam"] == 5 and abs(candidate["sample"] - burst.at) < 8 * SPECTRUM
