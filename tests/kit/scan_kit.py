"""Scans that can be made to fail, and the frequency with which a dump is labelled."""

import numpy as np
from files_kit import Shell, read_dada
from testbed import Reader, require

PROGRAM = """frame = 256
parameters = { sample_rate = 1e6, frequency = 1400e6, start = "2024-03-01T12:00:00Z" }
inputs.x = { token = "ci8[antenna=1]" }
stages.y = { from = "x", kind = "%s.py:first" }
outputs.out = "y"
"""
STAGE = """from retune.language import *
@stage
def first(x: Read(ci8["antenna"], pop=%d), y: Write(ci8)):
    assert x[0, 0].real != %d
    y[0] = x[0, 0]
"""


def write_programs(folder):
    for name, step, poison in [("sound", 1, 99), ("coarse", 16, 99), ("fragile", 1, 77)]:
        (folder / f"{name}.toml").write_text(PROGRAM % name)
        (folder / f"{name}.py").write_text(STAGE % (step, poison))
    minor = 'stages.z = { from = "x", kind = "fragile.py:first" }\noutputs.minor = "z"\n'
    (folder / "two.toml").write_text(PROGRAM % "sound" + minor)


def prepare(bed):
    write_programs(bed.folder)
    return Shell.of_cluster(bed)


def feed(bed, count, poisoned=slice(0)):
    tokens = np.ones((count, 1, 2), np.int8)
    tokens[poisoned] = 77
    bed.cluster.feed("x", tokens)


def fail(bed, output, count, at):
    reader = Reader(bed.cluster, output)
    feed(bed, count, at)
    require(reader.call.ends_within(30), "the fault")


def megahertz(shell):
    shell.does("dump --from 10000 --to 10002 -o x.dada")
    return float(read_dada(shell.folder / "x.dada")[0]["FREQ"])
