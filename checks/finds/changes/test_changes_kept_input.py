"""A fault ends the only program that is running. The input from there on has given no output, and must be kept."""

import time

import numpy as np
import pytest
from changes_kit import FRAME, fragile, numbered, program, run_status
from testbed import Call, require

import retune

TOKENS = 40 * FRAME
FAILS_AT = 10 * FRAME + 7


def fail(bed, queued):
    cluster, data = bed.start(3), numbered(TOKENS)
    cluster.submit(program(bed, "first"))
    cluster.replace(fragile(bed, FAILS_AT - FRAME), "scan2", at=FRAME)
    if queued:
        cluster.replace(program(bed, "later"), "scan3", at=1000 * TOKENS)
    cluster.feed("x", data)
    require(np.array_equal(cluster.read("out").all(), data[:FRAME]), "the first program's output")
    reader = Call(cluster.read("scan2.out").all)
    require(reader.ends_within(30) and isinstance(reader.error, retune.StageFault), "scan2 to fail")
    time.sleep(3)
    return cluster, data


def assert_is_kept(bed, data):
    floor = run_status(bed)["floor"]
    assert floor <= FAILS_AT, (
        f"samples {FAILS_AT}..{floor} were acknowledged, gave no output, and have been freed"
    )
    bed.cluster.add(program(bed, "mended"), "mended", at=FAILS_AT)
    bed.cluster.source("x").close()
    assert np.array_equal(bed.cluster.read("mended.out").all(), data[FAILS_AT:])


@pytest.mark.open_bug("B50")
def test_input_is_kept_after_a_fault_although_a_later_replacement_is_queued(bed):
    assert_is_kept(bed, fail(bed, queued=True)[1])


@pytest.mark.open_bug("B50")
def test_a_plain_replace_does_not_discard_the_input_that_is_kept(bed):
    cluster, data = fail(bed, queued=False)
    stop = Call(cluster.stop)
    require(stop.ends_within(20) and "kept for a guest" in str(stop.error), "a plain stop to be refused")
    replace = Call(cluster.replace, program(bed, "later"), "scan3")
    require(replace.ends_within(20), "replace to return")
    if not replace.refused and replace.result().start <= FAILS_AT:
        return
    time.sleep(3)
    assert_is_kept(bed, data)


def test_control_input_is_kept_after_a_fault_with_nothing_queued(bed):
    assert_is_kept(bed, fail(bed, queued=False)[1])
