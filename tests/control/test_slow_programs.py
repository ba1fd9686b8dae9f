"""A change of leader does not wait for the running programs to be checked again."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest
from control_plane import ThreeControllers
from testbed import eventually

import retune

STAGES = """
WINDOW = [f32(sin(pi * (i + 0.5) / 131072) ** 2) for i in range(131072)]

@stage
def s(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0] * WINDOW[firing() % 131072]
"""
CHAIN = "".join(f'[stages.s{index + 1}]\nkind = "stages.py"\nfrom = "s{index}"\n' for index in range(30))


def seconds_of_all_threads(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1]
    return sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")


def seconds_without_checkers(process):
    """Those of the dashboard and the filler begin once it leads, and a crowded machine may let them run before the test looks."""
    ticks = 0
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            name, fields = (thread / "stat").read_text().rsplit(")", 1)
            ticks += 0 if name.endswith("(checker") else sum(map(int, fields.split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize(
    "processor_seconds",
    [seconds_without_checkers, pytest.param(seconds_of_all_threads, marks=pytest.mark.timed)],
)
def test_a_standby_has_checked_the_program_before_it_is_elected(bed, processor_seconds):
    controllers = ThreeControllers(bed, nodes=2)
    (bed.folder / "stages.py").write_text(STAGES)
    (bed.folder / "slow.toml").write_text(f'[inputs]\ns0 = "f32[lane=16]"\n{CHAIN}[outputs]\nout = "s30"\n')
    began = time.process_time()
    program = retune.Program.load(bed.folder / "slow.toml")
    check_seconds = time.process_time() - began
    bed.cluster.submit(program, tune=False)
    old = controllers.leader()
    standbys = [name for name in controllers.names if name != old]
    eventually(lambda: all("programs=1" in (bed.folder / f"{it}.log").read_text() for it in standbys), 30)
    before = {name: processor_seconds(bed.processes[name]) for name in standbys}
    bed.signal([old], signal.SIGKILL)
    new = controllers.leader()
    spent = processor_seconds(bed.processes[new]) - before[new]
    print(f"a check takes {check_seconds:.2f} s of a processor, and the election took {spent:.2f} s")
    assert spent < check_seconds / 2
