"""Programs on one thread, with no cluster: through `retune run`, and through Python's `Program.run`."""

import math
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np
from measure import ROOT, Case, Cost, at_both_sizes, command, expect_equal, noise, timed

import retune
from retune.tokens import Array

MIB = 1 << 20
HEAPS = """
inputs.heaps = "ci8[antenna=256, channel=1024, spectrum=64, pol=2]"
outputs.beams = "detect"
[stages]
transpose = { from = "heaps", axes = ["spectrum", "antenna", "pol", "channel"] }
unstack = { from = "transpose" }
correct = { from = "unstack" }
beamform = { from = "correct", beams = 256 }
detect = { from = "beamform", integrate = 64, stokes = "I" }
"""
CORRELATE = """
inputs.antennas = "ci8[antenna=64]"
outputs.visibilities = "correlate"
[stages]
channelize = { from = "antennas", channels = 256, taps = 8 }
correct = { from = "channelize" }
correlate = { from = "correct", integrate = 256 }
"""


@dataclass
class Job:
    """A program with one input. The first outputs of every run are compared with the reference's for the small input."""

    folder: Path
    file: Path
    small: int
    large: int
    defines: dict[str, int] = field(default_factory=dict)

    @cached_property
    def program(self) -> retune.Program:
        return retune.Program.load(self.file, **self.defines)

    @cached_property
    def wanted(self) -> dict[str, Array]:
        return self.program.reference(**self.inputs(self.small))

    def inputs(self, size: int) -> dict[str, Array]:
        [(name, token)] = self.program.inputs.items()
        return {name: noise(token, size - size % (math.prod(token.shape) * token.dtype.itemsize))}

    def check(self, outputs: dict[str, Array]) -> None:
        for name, wanted in self.wanted.items():
            expect_equal(outputs[name][: len(wanted)], wanted)

    def by_command(self) -> Cost:
        return at_both_sizes(self._command_seconds, self.small, self.large)

    def by_python(self) -> Cost:
        return at_both_sizes(self._python_seconds, self.small, self.large)

    def _command_seconds(self, size: int) -> float:
        [(name, array)] = self.inputs(size).items()
        np.save(source := self.folder / "input.npy", array)
        files = {it: self.folder / f"output-{it}.npy" for it in self.program.outputs}
        words = [f"-D{key}={value}" for key, value in self.defines.items()]
        words += [f"--input={name}={source}", *(f"--output={it}={file}" for it, file in files.items())]
        seconds = command("run", self.file, "--threads=1", *words)
        self.check({it: np.load(file, mmap_mode="r") for it, file in files.items()})
        for file in (source, *files.values()):
            file.unlink()
        return seconds

    def _python_seconds(self, size: int) -> float:
        inputs = self.inputs(size)
        seconds, outputs = timed(lambda: self.program.run(threads=1, **inputs))
        self.check(outputs)
        return seconds


def cases(folder: Path) -> list[Case]:
    (folder / "heaps.toml").write_text(HEAPS)
    (folder / "correlate.toml").write_text(CORRELATE)

    def job(program: str, small_mib: float, large_mib: int, **defines: int) -> Job:
        own = folder / f"{program}.toml"
        file = own if own.exists() else ROOT / "programs" / own.name
        return Job(folder, file, int(small_mib * MIB), large_mib * MIB, defines)

    def run(name: str, job: Job, baseline: Case | None) -> Case:
        return Case("`run`", name, job.by_command, baseline)

    def python(name: str, job: Job) -> Case:
        return Case("Python's `run`", name, job.by_python, run("the command", job, None))

    chain, short = job("kestrel", 72, 1096), job("kestrel", 72, 584, integrate=1)
    voltages, echo = job("voltages", 18, 274, antennas=64, beams=16), job("echo", 1, 512)
    standard = run("the standard chain", chain, None)
    one_beam = run("one beam", job("kestrel", 72, 1096, beams=1), standard)
    medium = run("64 antennas, 32 beams", job("kestrel", 9, 1033, antennas=64, beams=32), standard)
    library = run("`correlate`, 64 antennas", job("correlate", 9, 521), medium)
    return [
        standard,
        run("2 antennas", job("kestrel", 0.5, 128, antennas=2), standard),
        run("13 antennas", job("kestrel", 2, 512, antennas=13), standard),
        run("37 antennas", job("kestrel", 6, 512, antennas=37), standard),
        run("`integrate` 4", job("kestrel", 72, 1096, integrate=4), standard),
        run("`integrate` 1", short, standard),
        run("Stokes parameters", job("stokes", 144, 1168), standard),
        run("tracked delays", job("tracking", 73, 1097), standard),
        run("10-bit samples", job("digitisers", 90, 1050, antennas=256), standard),
        run("spectra in F-engine heaps", job("heaps", 64, 1088), standard),
        run("the search chain", job("search", 72, 1096), standard),
        run("kurtosis, a written stage", job("kurtosis", 72, 1096), standard),
        one_beam,
        run("one beam, 2 antennas", job("kestrel", 0.5, 512, antennas=2, beams=1), one_beam),
        medium,
        run("the same, 8 channels", job("kestrel", 1, 512, antennas=64, beams=32, channels=8), medium),
        run(
            "the same, 32,768 channels",
            job("kestrel", 284, 1308, antennas=64, beams=32, channels=32768),
            medium,
        ),
        run("the same, with a burst search", job("frb", 33, 513, antennas=64, beams=32, integrate=1), medium),
        run("voltage beams", voltages, medium),
        library,
        run("the same as a written stage", job("correlator", 9, 137, antennas=64, integrate=256), library),
        run("an echo, with feedback", echo, None),
        run("an FM receiver", job("fm", 1, 512), None),
        python("the standard chain", chain),
        python("`integrate` 1", short),
        python("voltage beams", voltages),
        python("an echo", echo),
    ]
