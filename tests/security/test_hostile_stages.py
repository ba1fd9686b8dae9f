"""What a written stage may not do. In each test, to refuse the program is a fair defence."""

import re
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

import retune
from testbed import RETUNE, Call, Reader, comes_within, eventually, noise, require
from witness import assert_in_time


def load(folder, program, stages):
    """None if the program is refused."""
    (folder / "stages.py").write_text(stages)
    (folder / "guest.toml").write_text(program)
    try:
        return retune.Program.load(folder / "guest.toml")
    except retune.ProgramError:
        return None


def peak_mib(process):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


# docs/written-stages.md: "A stage can reach only its own tokens, tables, state and local arrays."

TWO_INPUTS = """
[inputs]
narrow = "f32[lane=1]"
wide = "f32[lane=4096]"
[stages.s]
kind = "stages.py"
from = ["narrow", "wide"]
[outputs]
out = "s"
"""

READS_BEYOND = """
@stage
def s(a: Read(f32["lane"]), b: Read(f32[...]), y: Write(f32[...])):
    y[0] = a[0, 0]
"""


def test_a_stage_cannot_read_beyond_its_tokens(tmp_path):
    """`lane` has length 1 in a read that names it, and 4096 in a later read with `...`. The stage only ever copies from
    `narrow`, which is all sevens, so its output can hold nothing else."""
    if not load(tmp_path, TWO_INPUTS, READS_BEYOND):
        return
    np.save(tmp_path / "narrow.npy", np.full((4, 1), 7, np.float32))
    np.save(tmp_path / "wide.npy", np.full((4, 4096), 3, np.float32))
    files = ["--input", "narrow=narrow.npy", "--input", "wide=wide.npy", "--output", "out=out.npy"]
    assert subprocess.run([RETUNE, "run", "guest.toml", *files], cwd=tmp_path, capture_output=True).returncode == 0
    strays = int((np.load(tmp_path / "out.npy") != 7).sum())
    assert strays == 0, f"{strays} elements come from memory that is not the stage's to read"


GUEST = """
[inputs]
x = "f32[lane=256]"
[stages.first]
kind = "select"
from = "x"
axis = "lane"
stop = {stop}
[stages.s]
kind = "stages.py"
from = ["first", "x"]
[outputs]
y = "s.y"
w = "s.w"
"""

WRITES_BEYOND = """
@stage
def s(a: Read(f32["lane"]), b: Read(f32[...]), y: Write(f32[...]), w: Write(f32["lane", "pad=256"])):
    for i in range(256):
        w[0, {index}] = 666
"""


def add_a_guest_with_two_writes(bed, *, narrow_lanes):
    stages = WRITES_BEYOND.format(index="i" if narrow_lanes == 256 else "0, i")
    guest = load(bed.folder, GUEST.format(stop=narrow_lanes), stages)
    if not guest:
        return
    cluster, tokens = bed.start(3), noise(400, 256)
    cluster.submit(bed.copying(frame=4, lanes=256), tune=False)
    cluster.add(guest, "guest", at=0, best_effort=True, force=True)
    host = Reader(cluster, expected=tokens)
    Reader(cluster, "guest.y", best_effort=True)
    Call(cluster.feed, "x", tokens)
    eventually(lambda: host.tokens == len(tokens), 15)
    dead = {name: bed.processes[name].poll() for name in bed.names if bed.processes[name].poll() is not None}
    is_exact, count = host.is_exact, host.tokens
    assert is_exact and not dead and count == len(tokens), (
        f"the host's output is {'exact' if is_exact else 'WRONG'} and has {count} of {len(tokens)} tokens; "
        f"nodes that died, with their signals: {dead}"
    )


def test_a_guest_cannot_write_beyond_its_tokens(bed):
    """The same mismatch, with a write: `w` has one lane, and the loop has 256. The host only copies its input."""
    add_a_guest_with_two_writes(bed, narrow_lanes=1)


def test_control_a_guest_whose_axis_has_one_length(bed):
    add_a_guest_with_two_writes(bed, narrow_lanes=256)


# crates/lang/src/check/mod.rs: "Limits that keep a hostile file from exhausting a node that checks it."

COPIES = """
@stage
def s(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0]
"""


def chain(stages):
    names = ["x"] + [f"s{index}" for index in range(stages)]
    steps = "".join(f'[stages.{to}]\nkind = "stages.py"\nfrom = "{start}"\n' for start, to in zip(names, names[1:]))
    return f'[inputs]\nx = "f32[lane=16]"\n{steps}[outputs]\nout = "{names[-1]}"\n'


def submit_nested_tuples(bed, *, depth):
    tuples = "T0 = (1, 1)\n" + "".join(f"T{level + 1} = (T{level}, T{level})\n" for level in range(depth))
    if program := load(bed.folder, chain(1), tuples + COPIES):
        cluster = bed.start(2, memory="256MiB")
        assert Call(cluster.submit, program).ends_within(40)
        peaks = {name: peak_mib(process) for name, process in bed.processes.items()}
        assert max(peaks.values()) <= 256, f"a file of {len(tuples + COPIES)} bytes took these peaks in MiB: {peaks}"


def test_a_short_file_of_constants_cannot_exhaust_memory(bed):
    """Each line doubles the memory that checking takes, in every node, controller and client. Ten more would need 400 GB."""
    submit_nested_tuples(bed, depth=19)


def test_control_a_few_nested_tuples(bed):
    submit_nested_tuples(bed, depth=5)


# docs/guests.md: a guest joins by a switch, which may not stall output for more than 500 ms.

WITH_A_TABLE = """
WINDOW = [f32(sin(pi * (i + 0.5) / {n}) ** 2) for i in range({n})]

@stage
def s(x: Read(f32[...]), y: Write(f32[...])):
    y[0] = x[0] * WINDOW[firing() % {n}]
"""


def add_a_guest_with_a_computed_table(bed, *, length):
    guest = load(bed.folder, chain(30), WITH_A_TABLE.format(n=length))
    if not guest:
        return
    cluster = bed.start(2, memory="1GiB")
    cluster.submit(bed.copying(frame=1024, lanes=16), tune=False)
    bed.keep_feeding(noise(1024, 16), times_a_second=20)
    host = Reader(cluster)
    require(eventually(lambda: host.tokens >= 40 * 1024, 10), "output to flow")
    add, waits, end = Call(cluster.add, guest, "guest", best_effort=True), {}, time.monotonic() + 30
    while time.monotonic() < end:
        time.sleep(0.02)
        since = host.last_arrival
        waits[since] = time.monotonic()
        if add.ends_within(0):
            end = min(end, time.monotonic() + 3)
    stalls = [(since, until) for since, until in waits.items() if until - since - 1 / 20 > 0.5]
    if stalls:
        comes_within(lambda: host.last_arrival > stalls[-1][0], 0)
    assert_in_time(not stalls, f"the host's output stood still for {[round(until - since, 2) for since, until in stalls]} s", *stalls)


@pytest.mark.timed
def test_adding_a_guest_that_is_slow_to_check_does_not_stall_the_host(bed):
    """The guest has 30 stages from one file, whose computed table is within the documented limits."""
    add_a_guest_with_a_computed_table(bed, length=2**18)


@pytest.mark.timed(anywhere=True)
def test_control_a_guest_that_is_quick_to_check(bed):
    add_a_guest_with_a_computed_table(bed, length=64)
