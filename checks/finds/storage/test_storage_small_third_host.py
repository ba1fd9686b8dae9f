"""A small third host serves beside two large ones, and one of those is then lost."""

import pytest
from durability_kit import await_all_clear, await_state, join, kill, start
from small_host_kit import FRAME, LANES, PROGRAM
from testbed import Call, Reader, noise

import retune


def lose_the_second_host(bed, third_disk):
    cluster, tokens = start(bed, "aaab", disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=program.reference(x=tokens)["out"])
    source.send(tokens[: 20 * FRAME])
    source.flush()
    if third_disk:
        join(bed, "third", "c", disk=third_disk)
    await_all_clear(bed, 40)
    kill(bed, "n3")
    await_state(bed, "down", "n3")
    Call(lambda: (source.send(tokens[20 * FRAME :]), source.close()))
    bed.assert_gets(reader, len(tokens), 45)


@pytest.mark.open_bug("C120", shows="stuck at")
def test_a_small_third_host_that_joined_the_run(bed):
    lose_the_second_host(bed, "16MiB")


@pytest.mark.parametrize("third_disk", [None, "64MiB"])
def test_control_no_third_host_or_a_large_one(bed, third_disk):
    lose_the_second_host(bed, third_disk)


@pytest.mark.open_bug("C120", shows="stuck at")
def test_a_small_third_host_beside_a_lost_host_of_two_nodes(bed):
    cluster, tokens = start(bed, "aaabb", disk="64MiB"), noise(300 * FRAME, LANES)
    (bed.folder / "delay.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "delay.toml")
    join(bed, "third", "c", disk="16MiB")
    cluster.submit(program, tune=False)
    source, reader = cluster.source("x"), Reader(cluster, expected=program.reference(x=tokens)["out"])
    kill(bed, "n3", "n4")
    await_state(bed, "down", "n3", "n4")
    Call(lambda: (source.send(tokens), source.close()))
    bed.assert_gets(reader, len(tokens), 45)
