"""The run's only program has state, and its only reader is best-effort. The source is faster than the program."""

import numpy as np
import pytest
from changes_kit import program, run_status
from testbed import Call, eventually

FRAME, LANES = 4096, 64
TOKEN = f"u8[lane={LANES}]"
WITH_STATE = f'kind = "scramble"\npop = [1]\npeek = [64]\npush = [1]\nwrites = ["u8"]\nstate = "{TOKEN}"'
FRAMES = 200


def feed_it_all(bed, replaced):
    cluster = bed.start(3, disk="32MiB")
    scan = program(bed, "scan", WITH_STATE, TOKEN, FRAME)
    cluster.submit(program(bed, "first", token=TOKEN, frame=FRAME) if replaced else scan)
    if replaced:
        cluster.replace(scan, "scan", at=0)
    consumer = cluster.read("scan.out" if replaced else "out", best_effort=True)
    reader = Call(lambda: sum(len(array) for array in consumer))
    data = np.random.default_rng(0).integers(0, 256, (FRAMES * FRAME, LANES), np.uint8)
    feed = Call(cluster.feed, "x", data, close=True)
    eventually(lambda: feed.ends_within(0) or reader.error, 120)
    has_ended = feed.ends_within(15)
    run = run_status(bed)
    assert has_ended and not reader.error, (
        f"ingress stands at {run['ingested']} of {len(data)}; the reader got: {reader.error}; status: {bed.waiting_for()}"
    )


@pytest.mark.open_bug("C82")
def test_a_best_effort_reader_of_a_replacement_does_not_stop_the_array(bed):
    feed_it_all(bed, replaced=True)


def test_control_a_best_effort_reader_of_a_submitted_program_does_not_stop_the_array(bed):
    feed_it_all(bed, replaced=False)
