"""Drains and switches on equal, slow links. One test needs RETUNE_PREVIOUS to name a build of d8f0b98b."""

import functools
import os
import subprocess

import pytest
from clocked import Stream, grinding
from equal_links import limit_links
from testbed import eventually, require

PREVIOUS = os.environ.get("RETUNE_PREVIOUS")


def drain(bed, keep, settle):
    """The input fills 29% of the links."""
    limit_links(bed, 4, 1e6)
    cluster = bed.start(4)
    cluster.submit = functools.partial(cluster.submit, keep=keep)
    stream = Stream(bed, grinding(bed, 0, lanes=70), 0.5, lanes=70, layout="dealt")
    stream.through(lambda: cluster.drain("n0"), settle=settle, watch=3)


@pytest.mark.open_bug("E24", shows="stall", timing=True)
def test_a_drain_with_input_to_copy_does_not_stall(bed):
    drain(bed, keep=60, settle=20)


def test_control_a_drain_with_nothing_to_copy(bed):
    drain(bed, keep=0, settle=5)


def eight_nodes(bed, link_rate, period, **links):
    limit_links(bed, 8, link_rate, **links)
    bed.start(8)
    return Stream(bed, grinding(bed, 0, lanes=352), period, lanes=352, layout="dealt")


@pytest.mark.open_bug("E25", shows="stall", timing=True)
def test_probes_do_not_hold_up_a_frame_that_takes_seven_seconds(bed):
    eight_nodes(bed, 2e5, 10).through(lambda: bed.cluster.switch("fetched", force=True), settle=2, watch=12)


def test_control_such_frames_have_no_stall(bed):
    eight_nodes(bed, 2e5, 10).through(None, settle=2, watch=22)


def begin_at_version_29(bed):
    """Has the previous release make the control store. Call before `bed.start`."""
    require(PREVIOUS, "RETUNE_PREVIOUS to name a build of d8f0b98b")
    spawn = bed.spawn

    def answers():
        return subprocess.run([PREVIOUS, "-c", bed.file, "status"], capture_output=True).returncode == 0

    def spawn_after_previous(name, command, shim=None):
        if name == "controller":
            spawn(name, [PREVIOUS, *command[1:]])
            require(eventually(answers, 20), "the previous release to lead")
            bed.processes[name].kill()
            bed.processes[name].wait()
        spawn(name, command, shim)

    bed.spawn = spawn_after_previous


def switch_between_rare_frames(bed):
    eight_nodes(bed, 1e6, 5, for_clients=False).through(lambda: bed.cluster.switch("fetched"), watch=28)


@pytest.mark.open_bug("E26", shows="stall", timing=True)
def test_a_switch_onto_unused_links_does_not_stall_during_an_upgrade(bed):
    begin_at_version_29(bed)
    switch_between_rare_frames(bed)


def test_control_nor_at_the_newest_version(bed):
    switch_between_rare_frames(bed)
