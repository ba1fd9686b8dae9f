"""Switches with no fault that stall output for over 500 ms. A refusal passes these tests."""

import time

import pytest
from switches_kit import PROGRAMS, Watch, samples, start
from testbed import require

import retune

pytestmark = pytest.mark.timed


def judge(watch, *arguments):
    stall = watch.through(*arguments)
    watch.call.result()
    require(watch.late < 0.15, "the machine not to pause")
    assert stall <= 0.5, f"output stalled for {stall:.2f} s"


def search(bed, layout, has_slow_reader):
    cluster = start(bed, 3, memory="1GiB", disk="2GiB")
    cluster.submit(retune.Program.load(PROGRAMS / "search.toml", antennas=64), tune=False)
    watch = Watch(bed, "peaks")
    Watch(bed, "beams")
    if has_slow_reader:
        Watch(bed, "peaks", pause=2 / 15, subscription="slow")
    bed.keep_feeding(samples(65536, 64), 15, "antennas")
    watch.flows()
    time.sleep(3.5)
    judge(watch, "switch", layout and (lambda: cluster.switch(layout)), 1 / 15, 3 if layout else 7)


@pytest.mark.open_bug("E11", shows="output stalled for", timing=True)
def test_a_switch_of_search_beside_a_slow_reader(bed):
    search(bed, "unfused", True)


def test_control_search_with_no_switch(bed):
    search(bed, None, True)
