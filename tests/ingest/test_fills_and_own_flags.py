"""Zeros never come to lie under a 1 that a user has fed, whoever orders them and whichever comes first."""

from contextlib import suppress

import numpy as np
import pytest
from edge_tools import mark, stored
from testbed import eventually, require

import retune

STRETCH, FRAME, ROWS = 16, 256, 64
REFUSED = (retune.ClusterError, ValueError)


def submit(bed, flags="arrived", **options):
    program = bed.folder / "p.toml"
    program.write_text(
        f"""
        frame = {FRAME}
        inputs.x = {{ token = "i8[antenna=4]"{"".join(f", {key} = {it}" for key, it in options.items())} }}
        inputs.{flags} = {{ token = "u8[antenna=4]", every = {STRETCH} }}
        stages.samples = {{ kind = "copy", from = "x" }}
        stages.flags = {{ kind = "copy", from = "{flags}" }}
        outputs = {{ samples = "samples", flags = "flags" }}
        """
    )
    bed.start(2).submit(retune.Program.load(program), keep=600)
    return bed.cluster


def send(bed, name, part, tokens):
    with bed.cluster.source(name, part) as source:
        source.send(np.ones((tokens, len(part)), np.int8 if name == "x" else np.uint8))


def leave_two_antennas(bed):
    """Antennas 0 and 1 have all their samples. Antennas 2 and 3 have one frame, and their source has gone."""
    send(bed, "x", range(2, 4), FRAME)
    send(bed, "x", range(2), ROWS * STRETCH)


def rows(*flags, count=ROWS):
    return np.array([flags] * count, np.uint8)


def is_absent(bed):
    return any(it["absent"] for it in mark(bed, "sources"))


def assert_held(bed, why):
    log = bed.folder / "controller.log"
    eventually(lambda: mark(bed, "filled") or why in log.read_text(), 30)
    assert not mark(bed, "filled"), "zeros have been put in"
    assert why in log.read_text()


@pytest.mark.parametrize("slices", [[range(4)], [range(2), range(2, 4)], [range(3), range(3, 4)]])
def test_a_fill_from_python_is_refused_under_ones(bed, slices):
    cluster = submit(bed)
    leave_two_antennas(bed)
    for part in slices:
        send(bed, "arrived", part, ROWS if 3 in part else 1)
    with pytest.raises(REFUSED, match="feed those samples first"):
        cluster.fill("x", range(2, 4))
    assert not is_absent(bed)


def test_fill_after_waits_under_ones_that_only_the_user_has_fed(bed):
    submit(bed, fill_after=1)
    send(bed, "arrived", range(4), ROWS)
    leave_two_antennas(bed)
    assert_held(bed, "cannot fill an absent source")
    send(bed, "x", range(2, 4), ROWS * STRETCH - FRAME)
    assert stored(bed, "x", 0, ROWS * STRETCH).all()


@pytest.mark.parametrize("flags", ["arrived", "mine"])
def test_a_one_for_filled_samples_is_refused_and_the_other_antennas_keep_theirs(bed, flags):
    cluster = submit(bed, flags)
    leave_two_antennas(bed)
    # Only a fill that names it tells the cluster of an input that is not the usual one.
    filled = ["x"] if flags == "arrived" else ["x", flags]
    assert bed.run("fill", *filled, "--slice=antenna=2..4").returncode == 0
    require(eventually(lambda: len(mark(bed, "filled")) == len(filled), 30), "the fill")
    part = range(4) if flags == "arrived" else range(2, 4)
    source = cluster.source(flags, part)
    with pytest.raises(REFUSED, match="being filled with zeros"):
        source.send(rows(1, 1, 0, 1)[:, part])
    cluster.source(flags, part).send(rows(1, 1, 0, 0)[:, part])


def test_a_one_that_its_source_still_holds_and_a_fill_are_not_both_taken(bed):
    cluster = submit(bed)
    leave_two_antennas(bed)
    source, log = cluster.source("arrived"), bed.folder / "controller.log"
    source.send(rows(1, 1, 1, 1, count=FRAME // STRETCH + 3))
    with suppress(*REFUSED):
        cluster.fill("x", range(2, 4))
        require(eventually(lambda: mark(bed, "filled") or "cannot fill" in log.read_text(), 30), "a verdict")
        source.flush()
    assert not (mark(bed, "filled") and source.acknowledged > FRAME // STRETCH)


def test_a_fill_waits_for_a_source_of_flags_that_has_not_parted(bed):
    """It may only be paused, and hold a 1."""
    cluster = submit(bed)
    leave_two_antennas(bed)
    with pytest.raises(ZeroDivisionError), cluster.source("arrived") as source:
        source.send(rows(1, 1, 1, 1, count=FRAME // STRETCH))
        source.flush()
        raise ZeroDivisionError
    del source
    require(eventually(lambda: not any(it["connected"] for it in mark(bed, "sources")), 30), "it to go")
    cluster.fill("x", range(2, 4))
    assert_held(bed, "the fill waits for the source of `arrived`")
    with cluster.source("arrived"):
        assert eventually(lambda: mark(bed, "filled"), 30)


def test_samples_and_flags_are_filled_by_one_order(bed):
    """With two, a link that broke between them would leave one input filled, and the command failed."""
    submit(bed)
    assert bed.run("fill", "x", "arrived", "--slice=antenna=2..4").returncode == 0
    times = [it["seconds_ago"] for it in bed.cluster.why() if "the operator said so" in it["reason"]]
    assert len(times) == 2 and times[0] == times[1]
