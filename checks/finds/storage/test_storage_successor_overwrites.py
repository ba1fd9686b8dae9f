"""A source goes with its last blocks, which have been read. The nodes that had them do not look emptied."""

import gc
import shutil

import numpy as np
import pytest
from drives_kit import start_nodes
from durability_kit import await_state, kill, restart
from testbed import Call, noise

FRAME, LANES = 1024, 4
REAL = noise(16 * FRAME, LANES)


def read_unheard_and_restart(bed, drives, spoil):
    start_nodes(bed, 2, drives)
    bed.cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, subscriptions=["early", "late"])
    early, source = bed.cluster.read("out", subscription="early"), bed.cluster.source("x")
    for name in bed.names:
        shutil.copytree(bed._data / name, bed._data / f"{name}.old")
    kill(bed, "controller")
    source.send(REAL)
    source.flush()
    tokens = [next(early)]
    while early.position < len(REAL):
        tokens.append(next(early))
    np.testing.assert_array_equal(np.concatenate(tokens), REAL)
    del source, early
    gc.collect()
    kill(bed, *bed.names)
    for name in bed.names:
        spoil(bed._data / name)
    restart(bed, "controller", *bed.names)
    await_state(bed, "up", *bed.names)

    opening = Call(bed.cluster.source, "x")
    if opening.ends_within(10) and not opening.error:
        assert opening.value.position >= len(REAL), (
            f"a successor may overwrite tokens from {opening.value.position} on"
        )


def restore_the_backup(folder):
    shutil.rmtree(folder)
    shutil.copytree(folder.with_suffix(".old"), folder)


def empty_the_first_frames_drive(folder):
    (drive,) = (it for it in folder.iterdir() if REAL[:16].tobytes() in (it / "blocks").read_bytes())
    shutil.rmtree(drive)


@pytest.mark.open_bug("A401", shows="a successor may overwrite")
def test_no_successor_overwrites_after_two_disks_have_come_back_old(bed):
    read_unheard_and_restart(bed, "a", restore_the_backup)


@pytest.mark.open_bug("A601", shows="a successor may overwrite")
def test_no_successor_overwrites_after_two_nodes_have_each_lost_one_of_two_drives(bed):
    read_unheard_and_restart(bed, "ab", empty_the_first_frames_drive)


def test_control_it_waits_after_two_only_drives_have_come_back_empty(bed):
    read_unheard_and_restart(bed, "a", empty_the_first_frames_drive)
