"""A source that has been replaced is told that samples are acknowledged, although no node ever took them."""

import time

import numpy as np
import pytest
from cuttable_link import CuttableLink, way_of_nodes
from durability_kit import await_all_clear, await_state
from testbed import Call, eventually, require

import retune

FRAME, LANES = 64, 8


def start_with_one_machine_behind_a_link(bed):
    """Four machines with a node each. Only `host0` reaches the controller through the link."""
    bed.detours = way_of_nodes(bed)
    bed.write_files(credentials=True)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    link, bed.names = CuttableLink(bed.port), [f"n{index}" for index in range(4)]
    bed.cluster = retune.Cluster(bed.file)
    for index, name in enumerate(bed.names):
        command = bed.command("node", "--name", name, "--host", f"host{index}", "--dir", bed._data / name)
        command[2] = link.copy_of(bed.file) if index == 0 else bed.file
        bed.spawn(name, [*command, "--cores", "1", "--memory", "256MiB", "--disk", "256MiB"])
        # They join in order, so that n0 is on the jury of the first source.
        await_state(bed, "up", name)
    bed.cluster.submit(bed.copying(FRAME, LANES), tune=False)
    return link


def frames(value, count, lanes=LANES):
    return np.full((count * FRAME, lanes), value, np.float32)


def cut_off(bed, link):
    bed.detours.refuse_new_connections()
    link.cut()
    await_state(bed, "down", "n0")
    await_all_clear(bed)


def feed_until_refused(source, lanes, seconds):
    """Sends ones, and returns the position of the last `flush` that returned."""
    flushed, deadline = source.acknowledged, time.monotonic() + seconds
    try:
        while time.monotonic() < deadline:
            source.send(frames(1, 10, lanes), timeout=10)
            source.flush(timeout=10)
            flushed = source.position
            time.sleep(0.2)
    except retune.ClusterError:
        pass
    return flushed


def replace_a_source(bed, credentials, is_cut):
    link = start_with_one_machine_behind_a_link(bed)
    old = retune.Cluster(link.copy_of(bed.folder / credentials)).source("x", host="host0")
    output = Call(lambda: np.concatenate(list(bed.cluster.read("out"))))
    feeding = Call(feed_until_refused, old, LANES, 20)
    require(eventually(lambda: old.acknowledged > 0, 10), "a first acknowledgement")
    if is_cut:
        cut_off(bed, link)
    time.sleep(3)

    new = retune.Cluster(bed.folder / credentials).source("x", host="host1")
    began = new.position
    new.send(frames(2, 200))
    new.close()
    require(feeding.ends_within(40) and output.ends_within(20), "the old source and the reader to end")
    flushed = feeding.result()
    lost = int((output.result()[:flushed] != 1).any(axis=1).sum())
    assert lost == 0, (
        f"the new source began at {began}, but the old one's flush returned at {flushed}: {lost} of its tokens are not in the stream"
    )


def test_a_replaced_source_gets_no_more_acknowledged(bed):
    replace_a_source(bed, "feed.toml", is_cut=True)


@pytest.mark.parametrize(("credentials", "is_cut"), [("feed.toml", False), ("cluster.toml", True)])
def test_control_a_replaced_source_is_refused(bed, credentials, is_cut):
    replace_a_source(bed, credentials, is_cut)


def fill_a_source(bed, is_cut):
    link, half = start_with_one_machine_behind_a_link(bed), LANES // 2
    old = retune.Cluster(link.copy_of(bed.folder / "feed.toml")).source("x", range(half), host="host0")
    other = bed.cluster.source("x", range(half, LANES))
    other.send(frames(2, 1500, half))
    other.flush()
    output = Call(lambda: np.concatenate(list(bed.cluster.read("out"))))
    feeding = Call(feed_until_refused, old, half, 20)
    require(eventually(lambda: old.acknowledged > 0, 10), "a first acknowledgement")
    if is_cut:
        cut_off(bed, link)
    time.sleep(3)

    bed.cluster.fill("x", range(half))
    require(feeding.ends_within(40), "the old source to end")
    other.close()
    require(output.ends_within(20), "the reader to end")
    flushed = feeding.result()
    zeros = int((output.result()[:flushed, :half] == 0).any(axis=1).sum())
    assert zeros == 0, f"the source's flush returned at {flushed}, but {zeros} of those tokens are zeros"


def test_a_filled_source_gets_no_more_acknowledged(bed):
    fill_a_source(bed, is_cut=True)


def test_control_a_filled_source_is_refused(bed):
    fill_a_source(bed, is_cut=False)
