"""`give-up` on a sound cluster must take nothing, whatever an earlier source left beyond a gap."""

import signal
import subprocess
import sys
import time

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, kill, restart, start
from testbed import noise, require

FRAME, LANES = 1024, 4
TOKENS = noise(16 * FRAME, LANES)
SENDER = """
import contextlib, sys, numpy as np, retune
tokens, source = np.load(sys.argv[2]), retune.Cluster(sys.argv[1]).source("x")
print(source.strays, flush=True); input()
source.send(tokens[:5120]); source.flush(); print(flush=True); input()
source.send(tokens[5120:int(sys.argv[3])])
with contextlib.suppress(Exception):
    source.flush(timeout=0.05)
print(flush=True); input()
"""


def sender(bed, name, end):
    command = [sys.executable, "-c", SENDER, bed.file, bed.folder / "in.npy", str(end)]
    bed.processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    return bed.processes[name].stdout.readline()


def step(process):
    process.stdin.write(b"\n")
    process.stdout.readline()


@pytest.mark.parametrize(
    "end",
    [7 * FRAME, pytest.param(6 * FRAME + 300, marks=pytest.mark.open_bug("B721", shows="it was given up"))],
)
def test_a_stray_that_two_nodes_hold_is_not_given_up(bed, end):
    cluster = start(bed, 4)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    np.save(bed.folder / "in.npy", TOKENS)
    sender(bed, "first", end)
    step(bed.processes["first"])
    time.sleep(1)
    block = TOKENS[FRAME : 2 * FRAME].tobytes()
    pair = [name for name in bed.names if block in (bed._data / name / "blocks").read_bytes()][:2]
    bed.signal(pair, signal.SIGSTOP)
    step(bed.processes["first"])
    kill(bed, "first", *pair)
    restart(bed, *pair)
    time.sleep(3)
    await_state(bed, "up", *bed.names)

    strays = sender(bed, "second", end)
    time.sleep(1)
    kill(bed, "second")
    require(f"range(6144, {end})".encode() in strays, f"a stray: {strays}")
    await_all_clear(bed)
    time.sleep(4)
    require(not cluster.status()["run"]["missing"], "nothing to be missing")
    bed.run("give-up")
    assert not cluster.status()["run"]["losses"], "it was given up"
