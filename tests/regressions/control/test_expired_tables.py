"""What a best-effort reader gets is exact, also if a table's version expires under tasks that are waiting for a core."""

import time

import numpy as np
import pytest

import retune
from control_plane import through_proxy
from testbed import Call, require

FRAME = 256
STEP = 200 * FRAME
SLOW_GAIN = """
from retune.language import Read, Table, Write, f32, sin, stage

@stage(budget=2**24)
def slow(x: Read(f32["lane"]), gains: Table(f32["lane"]), y: Write(f32["lane"])):
    value = x[0, 0]
    for turn in range(25000):
        value = sin(value) + 1
    for lane in range(4):
        y[0, lane] = gains[lane] + 0 * value
"""


def lose_the_controller_behind_a_backlog(bed, *, best_effort):
    """The output is the table's value, which rises by one every `STEP` tokens. Input comes faster than the nodes can
    work. Four times the reader's link to the controller hangs for some seconds; its links to the nodes are sound."""
    cluster = bed.start(3)
    (bed.folder / "slow.py").write_text(SLOW_GAIN)
    (bed.folder / "slow.toml").write_text(
        f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 0.0\n'
        '[stages.slow]\nkind = "slow.py"\nfrom = "x"\n[outputs]\nout = "slow"\n'
    )
    cluster.submit(retune.Program.load(bed.folder / "slow.toml"), tune=False)
    for value in range(1, 41):
        cluster.set_table("gains", np.full(4, value), at=value * STEP)
    proxy, remote = through_proxy(bed)
    consumer, got = retune.Cluster(remote).read("out", best_effort=best_effort), {}

    def read():
        for array in consumer:
            got.update(enumerate(array[:, 0].tolist(), consumer.position - len(array)))

    Call(read)
    bed.keep_feeding(np.ones((20 * FRAME, 4), np.float32), times_a_second=10)
    for _ in range(4):
        time.sleep(3)
        proxy.hold()
        time.sleep(4)
        proxy.heal()
    require(got and bool(consumer.missed) == best_effort, "the reader to get outputs, and miss some if it may")

    wrong = [(token, value) for token, value in dict(got).items() if value != token // STEP]
    assert not wrong, f"{len(wrong)} tokens are wrong: token {wrong[0][0]} is {wrong[0][1]}, not {wrong[0][0] // STEP}"


@pytest.mark.open_bug("A7")
def test_a_best_effort_reader_never_gets_output_of_the_wrong_table_version(bed):
    lose_the_controller_behind_a_backlog(bed, best_effort=True)


def test_control_an_ordinary_reader_never_gets_output_of_the_wrong_table_version(bed):
    lose_the_controller_behind_a_backlog(bed, best_effort=False)
