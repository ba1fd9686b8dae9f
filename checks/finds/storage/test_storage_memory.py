"""The memory of small nodes that work off a backlog with 32 MB of state, beside the program that replaces it."""

import contextlib
import time

import numpy as np
import pytest
from durability_kit import start
from testbed import Call, Reader, eventually

import retune

MEMORY_MIB, LANES = 96, 16
FIRST, END, TOKENS = 122_880, 2_400_000, 4_000_000
"""The program with state runs from `FIRST` to `END`."""
RING = """from retune.language import *
@stage(independent="lane")
def ring(x: Read(i32["lane"]), y: Write(i32["lane"]), r: State(i32["lane", "n={slots}"]), i: State(i32["lane"])):
    v = i32(x[0] + r[i])
    r[i] = v
    i = (i + 1) % {slots}
    y[0] = v
"""


def program(bed, stage):
    path = bed.folder / "program.toml"
    path.write_text(
        f'frame = 2048\n[inputs]\nx = "i32[lane={LANES}]"\n[stages.y]\n{stage}\nfrom = "x"\n[outputs]\nout = "y"\n'
    )
    return retune.Program.load(path)


def peak_mib(process):
    with open(f"/proc/{process.pid}/status") as lines:
        return next(int(line.split()[1]) // 1024 for line in lines if line.startswith("VmHWM"))


def ring_sums(tokens, slots):
    sums = tokens.copy()
    for first in range(slots, len(sums), slots):
        turn = sums[first : first + slots]
        turn += sums[first - slots :][: len(turn)]
    return sums


def work_off_a_backlog(bed, *, slots):
    (bed.folder / "ring.py").write_text(RING.format(slots=slots))
    cluster, copy = start(bed, "aabb", memory=f"{MEMORY_MIB}MiB", disk="220MiB"), 'kind = "copy"'
    tokens = np.random.default_rng(0).integers(0, 1 << 20, (TOKENS, LANES), np.int32)
    cluster.submit(program(bed, copy), lead=4)
    Reader(cluster)
    cluster.replace(program(bed, 'kind = "ring.py"'), "ring", at=FIRST, force=True)

    def feed():
        source = cluster.source("x")
        for first in range(0, TOKENS, 8000):
            source.send(tokens[first : first + 8000])
            time.sleep(0.09)
        source.close()

    Call(feed)
    time.sleep(20)
    cluster.replace(program(bed, copy), "last", at=END, force=True)
    last = Reader(cluster, "last.out", tokens[END:])
    time.sleep(10)

    reader, made = Reader(cluster, "ring.out", ring_sums(tokens[FIRST:END], slots)), 0
    deadline = time.monotonic() + 150
    while not eventually(lambda: reader.tokens >= END - FIRST, 2) and time.monotonic() < deadline:
        # A plan that does not fit beside the present one is refused.
        with contextlib.suppress(retune.ClusterError):
            cluster.switch(force=True)
            made += 1

    peaks = [peak_mib(bed.processes[name]) for name in bed.names]
    print(f"{made} switches, {reader.tokens} tokens, peaks of {peaks} MiB")
    assert reader.is_exact and last.is_exact
    assert max(peaks) <= MEMORY_MIB, f"a node went beyond its memory: {peaks}"
    bed.assert_gets(reader, END - FIRST, 120)


@pytest.mark.open_bug("C116", shows="a node went beyond its memory", timing=True)
def test_nodes_stay_within_their_memory_through_switches_behind_a_backlog(bed):
    work_off_a_backlog(bed, slots=500_000)


def test_control_with_little_state(bed):
    work_off_a_backlog(bed, slots=1000)
