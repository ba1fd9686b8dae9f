"""The run's only program has state and a best-effort reader, and the source is faster than it."""

import numpy as np
import pytest
from testbed import Call, eventually

import retune

FRAME, TOKEN = 4096, "u8[lane=64]"
WITH_STATE = f'kind = "scramble"\npop = [1]\npeek = [64]\npush = [1]\nwrites = ["u8"]\nstate = "{TOKEN}"'


def program(path, stage):
    path.write_text(
        f'frame = {FRAME}\n[inputs]\nx = "{TOKEN}"\n[stages.y]\nfrom = "x"\n{stage}\n[outputs]\nout = "y"\n'
    )
    return retune.Program.load(path)


@pytest.mark.parametrize("other", [None, "beside", "queued"])
def test_a_replacement_with_a_best_effort_reader_is_not_evicted(bed, other):
    cluster = bed.start(3, disk="32MiB")
    cluster.submit(program(bed.folder / "first.toml", 'kind = "copy"'))
    cluster.replace(program(bed.folder / "scan.toml", WITH_STATE), "scan", at=0)
    copy = program(bed.folder / "other.toml", 'kind = "copy"')
    if other == "beside":
        cluster.add(copy, other, at=0, best_effort=True)
    if other == "queued":
        cluster.replace(copy, other, at=1000 * FRAME)
    consumer = cluster.read("scan.out", best_effort=True)
    reader = Call(lambda: sum(len(array) for array in consumer))
    data = np.random.default_rng(0).integers(0, 256, (200 * FRAME, 64), np.uint8)
    feed = Call(cluster.feed, "x", data, close=True)
    eventually(lambda: feed.ends_within(0) or reader.error, 120)
    assert feed.ends_within(15), bed.waiting_for()
    assert not feed.error and not reader.error
    assert not any(output["evicted"] for output in cluster.status()["run"]["outputs"])
