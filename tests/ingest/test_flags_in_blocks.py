"""Whoever follows a source that was killed together with the leader copies its last flags from the samples' blocks.

The samples here do not show their flags: some real stretches are all zeros, and some others are half real.
"""

import numpy as np
import pytest
from edge_tools import mark, stored
from files_kit import RATE, SAMPLES, Shell, copying, flags, make_nodes_distant, vdif_frames, voltages
from gateway_kit import Array, Plain, acknowledged, await_flags, start
from testbed import eventually, require

STRETCH, ROWS = 2 * SAMPLES, 400


def kill_with_the_leader(bed, source):
    controller = bed.processes["controller"]
    for process in source, controller:
        process.kill()
    controller.wait()
    require(source.wait() < 0, "a kill")
    bed.spawn("controller", controller.args)


def kill_a_feed(bed, frame):
    """Returns the shell, and the true samples and flags. The stream then lacks some flags of acknowledged samples."""
    make_nodes_distant(bed, 0.1)
    shell, random = Shell.of_cluster(bed), np.random.default_rng(0)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2, STRETCH)), f"sample_rate = {RATE}", frame)
    values = voltages(ROWS * STRETCH, 2) * (random.random((ROWS, 2)) < 0.5).repeat(STRETCH, 0)
    is_kept = random.random((2 * ROWS, 2)) < 0.7
    is_kept[[0, -1]] = True
    shell.write("x.vdif", (frame for place, frame in vdif_frames(values).items() if is_kept[place]))
    shell.does("submit p.toml --keep 600")
    feed = bed.processes["feed"] = shell.start("feed x --from x.vdif --rate 16kB/s")
    require(eventually(lambda: mark(bed, "ingested") > 40 * STRETCH, 30), "input")
    kill_with_the_leader(bed, feed)
    return shell, values * is_kept.repeat(SAMPLES, 0), is_kept.reshape(ROWS, 2, 2).all(axis=1)


def lacking_rows(bed):
    rows = range(bed.cluster.source("arrived").position, bed.cluster.source("x").position // STRETCH)
    require(len(rows) > 1, "flags that trail their samples")
    return rows


@pytest.mark.parametrize("frame", [SAMPLES, 5 * SAMPLES])
@pytest.mark.parametrize("line", ["feed x --close", "feed x --from x.vdif --close"])
def test_a_close_or_a_repeated_feed_copies_them(bed, line, frame):
    shell, values, truth = kill_a_feed(bed, frame)
    rows = lacking_rows(bed)
    shell.does(line)
    samples, arrived = shell.output("out_x"), shell.output("out_arrived")
    assert len(arrived) == (ROWS if "--from" in line else rows.stop)
    assert np.array_equal(arrived, truth[: len(arrived)])
    assert np.array_equal(samples, values[: len(samples)])


def test_a_fill_copies_them(bed):
    shell, _, truth = kill_a_feed(bed, 5 * SAMPLES)
    rows = lacking_rows(bed)
    shell.does("fill x arrived")
    assert eventually(lambda: acknowledged(bed, "arrived") >= rows.stop, 30)
    assert np.array_equal(stored(bed, "arrived", 0, rows.stop * STRETCH), truth[: rows.stop])


def test_flags_that_a_user_adds_must_not_contradict_them(bed):
    shell, _, truth = kill_a_feed(bed, 5 * SAMPLES)
    rows = lacking_rows(bed)
    require(not truth[rows].all(), "a loss among them")
    np.save(bed.folder / "ones.npy", np.ones((len(rows), 2), np.uint8))
    is_fed, said = shell.tries("feed arrived --from ones.npy")
    assert not is_fed and "were stored as missing" in said, said
    with pytest.raises(Exception, match="were stored as missing"):
        source = bed.cluster.source("arrived")
        source.send(np.ones((rows.stop - source.position, 2), np.uint8))
    shell.does("feed x --close")
    assert np.array_equal(shell.output("out_arrived"), truth[: rows.stop])


def test_a_fill_copies_those_of_a_gateway(bed):
    make_nodes_distant(bed, 0.1)
    telescope = Plain().submit(bed)
    telescope.loop[:, 1] = 0
    gateway = start(bed, "gateway", telescope)
    array = Array(
        bed, telescope, lambda position, lane: [] if (position // 1024 % 3, lane) == (2, 1) else [gateway]
    )
    await_flags(bed, telescope, telescope.rate)
    kill_with_the_leader(bed, gateway.process)
    array.send_to()
    end, rows = (bed.cluster.source(name).position for name in ["antennas", "arrived"])
    Shell(bed.folder, bed).does("fill antennas arrived")
    await_flags(bed, telescope, end)
    arrived = stored(bed, "arrived", 0, end)
    was_sent = np.arange(0, end, telescope.stretch) // 1024 % 3 != 2
    is_heard = arrived[:, [0, 2, 3]].all(axis=1)
    require((is_heard & was_sent)[rows:].any(), "real zeros whose flags trail them")
    assert np.array_equal(arrived[is_heard, 1], was_sent[is_heard])
