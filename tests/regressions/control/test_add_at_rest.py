"""`add` is carried out or refused, also if the stream has come to rest before the last switches have taken over."""

import threading
import time

import numpy as np
import pytest

import retune
from testbed import Call, Reader, eventually, require

FRAME = 256
PROGRAM = f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[stages.accumulate]\nfrom = "x"\n[outputs]\nout = "accumulate"\n'


def add_a_guest_once_the_source_pauses(bed, *, plans):
    """Guests are added in a row until so many plans are in force, and at that moment the source pauses."""
    cluster, pauses = bed.start(3), threading.Event()
    (bed.folder / "program.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "program.toml")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster)
    in_force = lambda: len(cluster.status()["run"]["plans"])

    def feed():
        while not pauses.wait(0.02):
            source.send(np.ones((2 * FRAME, 4), np.float32))

    Call(feed)
    require(eventually(lambda: reader.tokens > 200 * FRAME, 15), "output to flow")
    for index in range(plans - 1):
        cluster.add(program, f"guest{index}", force=True)
    pauses.set()
    require(in_force() == plans, f"{plans} plans to be in force")
    time.sleep(4)

    assert Call(cluster.add, program, "last").ends_within(30), "`add` has neither acted nor been refused"


@pytest.mark.open_bug("C18")
def test_add_returns_with_three_plans_in_force(bed):
    add_a_guest_once_the_source_pauses(bed, plans=3)


def test_control_add_returns_with_two_plans_in_force(bed):
    add_a_guest_once_the_source_pauses(bed, plans=2)
