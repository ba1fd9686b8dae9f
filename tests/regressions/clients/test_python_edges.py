"""The Python package keeps what docs/python.md says of Ctrl-C, arrays and programs."""

import importlib
import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

import retune
from retune.language import Read, Write, f32, stage


@pytest.mark.open_bug("A2")
def test_ctrl_c_makes_no_gap_in_a_consumers_output(bed):
    """A loop over a live consumer is interrupted, as in a notebook, and then run again on the same consumer."""
    cluster = bed.start(2)
    cluster.submit(bed.copying(frame=64, lanes=1), fixed_tables=True)
    tokens = np.arange(64 * 400, dtype=np.float32)[:, None]

    def feed():
        with cluster.source("x") as source:
            for frame in np.split(tokens, 400):
                source.send(frame)
                time.sleep(0.01)
            source.close()

    threading.Thread(target=feed, daemon=True).start()
    consumer, arrays, interruptions = cluster.read("out"), [], 0
    while interruptions < 5:
        try:
            threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()
            arrays.extend(consumer)
            time.sleep(1)
        except KeyboardInterrupt:
            interruptions += 1
    arrays.extend(consumer)

    got = np.concatenate(arrays)
    assert len(got) == len(tokens), (
        f"{interruptions} interruptions cost {len(tokens) - len(got)} tokens, and `missed` is {consumer.missed}"
    )


def apply(written, value):
    program = retune.Program()
    program.output("y", written(program.input("x", "f32")))
    return program.run(x=[value])["y"][0]


def weight(x):
    return x * 100


def test_two_functions_of_one_name_are_kept_apart_or_refused(tmp_path, monkeypatch):
    """A stage calls its own `weight`, and `smooth` from another module, which calls that module's `weight`."""
    (tmp_path / "shapes.py").write_text("def weight(x):\n    return x * 2\ndef smooth(x):\n    return weight(x) + 1\n")
    monkeypatch.syspath_prepend(tmp_path)
    smooth = importlib.import_module("shapes").smooth

    @stage
    def both(x: Read(f32), y: Write(f32)):
        y[0] = weight(x[0]) + smooth(x[0])

    try:
        assert apply(both, 1.0) == weight(1.0) + smooth(1.0)
    except retune.ProgramError:
        pass


def test_a_stage_takes_a_local_constant_as_it_is_when_the_stage_is_used():
    """As it does a global one."""
    gain = 2

    @stage
    def amplify(x: Read(f32), y: Write(f32)):
        y[0] = x[0] * gain

    gain = 3

    assert apply(amplify, 1.0) == gain


TWO_INPUTS = """
[parameters]
sample_rate = 1e6
frequency = 1e8
[inputs]
fast = { token = "f32", fill_after = 5 }
slow = "f32"
[stages.decimate]
from = "fast"
by = 8
[stages.add]
from = ["decimate", "slow"]
[outputs]
out = "add"
"""


@pytest.mark.parametrize("step", ["save", "change"])
def test_a_program_keeps_its_first_input(tmp_path, step):
    """The first input is the clock: positions, the frame, `set_table(at=...)` and all times count its tokens."""
    (tmp_path / "old.toml").write_text(TWO_INPUTS)
    program = retune.Program.load(tmp_path / "old.toml")
    before = list(program.inputs), program.labels("out").interval

    if step == "save":
        program.save(tmp_path / "new.toml")
        program = retune.Program.load(tmp_path / "new.toml")
    else:
        program.output("more", program.stream("decimate"))

    assert (list(program.inputs), program.labels("out").interval) == before


@pytest.mark.filterwarnings("ignore")
def test_a_float_that_is_too_large_for_the_token_is_refused():
    """ "An array of another type is converted if that loses nothing but a float's precision, and is refused otherwise." """
    program = retune.Program()
    program.output("y", program.stage("copy", program.input("x", "f32")))

    with pytest.raises((ValueError, TypeError)):
        print(program.run(x=np.array([1e300])))


@pytest.mark.open_bug("F5")
def test_making_a_sky_obeys_ctrl_c():
    """ "Every call that waits or computes ... raises `KeyboardInterrupt` soon after Ctrl-C." """
    threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
    began = time.monotonic()

    with pytest.raises(KeyboardInterrupt):
        retune.Sky(antennas=512).samples(2**20)
        time.sleep(1)

    assert time.monotonic() - began < 1.5


FORK = """
import multiprocessing, sys, retune
retune.Cluster(sys.argv[1])
child = multiprocessing.get_context("fork").Process(target=retune.Cluster, args=sys.argv[1:])
child.start()
child.join(20)
print("hangs" if child.is_alive() else "ended")
child.kill()
"""


@pytest.mark.open_bug("C20")
def test_a_new_connection_in_a_forked_child_works_or_raises(bed):
    """`fork` is the default of `multiprocessing` up to Python 3.13. The child uses none of its parent's objects."""
    bed.start(2)

    done = subprocess.run([sys.executable, "-c", FORK, bed.file], capture_output=True, text=True)

    assert done.stdout == "ended\n"
