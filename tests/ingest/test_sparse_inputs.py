"""Programs with a second input, `z`, that has a token only every so many positions."""

import time

import numpy as np
import pytest

import retune
from testbed import Call, Reader, eventually, require

FRAME = 4096


def submit(bed, every, lanes=None, disk="256MiB", **options):
    cluster, path = bed.start(3, disk=disk), bed.folder / "two.toml"
    token = f"u8[lane={lanes}]" if lanes else "u8"
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "{token}"\nz = {{ token = "u8", every = {every} }}\n'
        '[stages]\np = { kind = "copy", from = "x" }\nq = { kind = "copy", from = "z" }\n'
        '[outputs]\nof_x = "p"\nof_z = "q"\n'
    )
    cluster.submit(retune.Program.load(path), **options)
    return cluster


def ones(count):
    return np.ones(count, np.uint8)


@pytest.mark.parametrize(
    "every, position",
    [
        (16 * FRAME, 0),
        (16 * FRAME, 16 * FRAME),
        (2 * FRAME, 2 * FRAME),
        (1024, FRAME + 100),
        pytest.param(1024, FRAME, id="control"),
    ],
)
def test_sources_that_rest_in_step_are_not_filled(bed, every, position):
    cluster, total = submit(bed, every, fill_after=8), 64 * FRAME
    x, z = cluster.source("x"), cluster.source("z")
    x.send(ones(position)), z.send(ones(position // every))
    x.flush(), z.flush()
    time.sleep(14)
    assert not cluster.status()["run"]["filled"]

    readers = [Reader(cluster, "of_x", ones(total)), Reader(cluster, "of_z", ones(total // every))]
    x.send(ones(total - x.position)), z.send(ones(total // every - z.position))
    x.close(), z.close()
    assert all(reader.call.ends_within(60) and reader.is_exact for reader in readers)
    assert [reader.tokens for reader in readers] == [total, total // every]


def test_an_absent_source_is_filled_as_far_as_a_sparse_one_has_got_and_no_further(bed):
    every = 16 * FRAME
    cluster = submit(bed, every, fill_after=1)
    reader, _idle, z = Reader(cluster, "of_x"), cluster.source("x"), cluster.source("z")
    z.send(ones(2)), z.flush()
    assert eventually(lambda: reader.tokens >= 2 * every, 60)
    time.sleep(2)
    assert cluster.source("x").position == 2 * every


@pytest.mark.parametrize("fill_after", [None, 1], ids=["by the operator", "after a time"])
def test_an_absent_source_is_filled_beside_one_whose_period_is_longer_than_the_disks_hold(bed, fill_after):
    every = 512 * FRAME
    cluster = submit(bed, every, lanes=64, disk="32MiB", fill_after=fill_after)
    _of_x, of_z, _idle, z = Reader(cluster, "of_x"), Reader(cluster, "of_z"), cluster.source("x"), cluster.source("z")
    require(eventually(lambda: 0 < cluster.status()["run"]["limit"] < every, 20), "a limit within the first period")
    if not fill_after:
        require(bed.run("fill", "x").returncode == 0, "the fill to be accepted")
    Call(lambda: (z.send(ones(1)), z.flush()))
    assert eventually(lambda: of_z.tokens == 1, 120), bed.waiting_for()


def test_a_sparse_token_that_had_to_wait_has_nobody_filled_once_it_is_stored(bed):
    """Its source ends with it, and so never says that it waits no more."""
    every = 512 * FRAME
    cluster = submit(bed, every, lanes=64, disk="32MiB", fill_after=8)
    of_x, of_z, x = Reader(cluster, "of_x"), Reader(cluster, "of_z"), cluster.source("x")
    Call(cluster.feed, "z", ones(1))
    x.send(ones((every, 64))), x.flush()
    require(eventually(lambda: of_z.tokens == 1, 120), "the first period")
    time.sleep(12)
    assert not cluster.status()["run"]["filled"] and of_x.tokens <= every


@pytest.mark.parametrize("frames", [256, 16, pytest.param(1, id="control")])
def test_a_sparse_input_can_be_fed_before_the_other(bed, frames):
    every, total = frames * FRAME, 512 * FRAME
    cluster = submit(bed, every)
    readers = [Reader(cluster, "of_x", ones(total)), Reader(cluster, "of_z", ones(total // every))]
    sparse = Call(cluster.feed, "z", ones(total // every), close=True)
    assert sparse.ends_within(40), bed.waiting_for()
    sparse.result()
    cluster.feed("x", ones(total), close=True)
    assert all(reader.call.ends_within(60) and reader.is_exact for reader in readers)
    assert [reader.tokens for reader in readers] == [total, total // every]
