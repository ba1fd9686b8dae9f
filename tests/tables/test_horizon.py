"""With no controller, output goes on for `lead` seconds, measured "after a pause at the pace before it" (docs/live-tables.md)."""

import time

import numpy as np
import pytest

import retune
from testbed import Reader
from witness import assert_in_time

FRAME, PACE, LEAD = 1024, 50, 5
PROGRAM = f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


def send_by_the_clock(source, seconds):
    began = time.monotonic()
    for frame in range(int(PACE * seconds)):
        time.sleep(max(began + frame / PACE - time.monotonic(), 0))
        source.send(np.ones((FRAME, 4), np.float32))


def assert_that_output_outlasts_the_controller(bed, pause, is_split=False):
    cluster = bed.start(2)
    (bed.folder / "gain.toml").write_text(PROGRAM)
    cluster.submit(retune.Program.load(bed.folder / "gain.toml"), lead=LEAD)
    source, reader = cluster.source("x"), Reader(cluster)
    send_by_the_clock(source, 2 * LEAD)
    time.sleep(pause / 2)
    if is_split:
        source.send(np.ones((100, 4), np.float32))
        source.flush()
    time.sleep(pause / 2)
    send_by_the_clock(source, 2)
    bed.processes["controller"].kill()
    before = source.position
    send_by_the_clock(source, LEAD + 1)
    seconds = (reader.tokens - before) / FRAME / PACE
    assert_in_time(seconds > 0.8 * LEAD, f"output went on for {seconds:.1f} s")


@pytest.mark.timed
def test_output_outlasts_a_controller_that_dies_after_a_pause(bed):
    assert_that_output_outlasts_the_controller(bed, pause=2.7)


@pytest.mark.timed
def test_output_outlasts_a_controller_that_dies_after_a_pause_with_a_few_tokens_in_it(bed):
    assert_that_output_outlasts_the_controller(bed, pause=2.7, is_split=True)


@pytest.mark.timed
def test_control_output_outlasts_a_controller_that_dies_in_a_steady_stream(bed):
    assert_that_output_outlasts_the_controller(bed, pause=0)
