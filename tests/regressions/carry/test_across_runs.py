"""Nothing that a node has kept of one run is used in the next. These pass."""

import signal

import numpy as np
import pytest

import retune
from testbed import Call, eventually, require

FRAME = 64
TOKENS = 50 * FRAME
PROGRAM = f"""
frame = {FRAME}
[parameters]
salt = 0
[inputs]
x = "u32[lane=4]"
[stages.scramble]
from = "x"
pop = [1]
peek = [3]
push = [1]
writes = ["u32[lane=4]"]
independent = ["lane"]
state = "u32[lane=4]"
table = "u32[lane=4]"
salt = "salt"
[outputs]
out = "scramble"
"""


def begin(bed, salt):
    """Submits a program with the same names and keys as any other, but other bits. Feeds and reads half of it."""
    (bed.folder / "program.toml").write_text(PROGRAM)
    program = retune.Program.load(bed.folder / "program.toml", salt=salt)
    program.set_table("scramble.contents", np.ones(4, np.uint32))
    x = np.random.default_rng(salt).integers(0, 2**32, (TOKENS, 4), np.uint32)
    expected = program.reference(x=x)["out"]
    bed.cluster.submit(program)
    bed.cluster.feed("x", x[: TOKENS // 2])
    consumer, arrays = bed.cluster.read("out"), []
    while consumer.position < TOKENS // 2 - 2:
        arrays.append(next(consumer))
    consumer.commit()
    require(eventually(lambda: bed.cluster.status()["run"]["floor"] > 0, 15), "a snapshot")
    return lambda: finish(bed, x, consumer, arrays, expected)


def finish(bed, x, consumer, arrays, expected):
    bed.cluster.feed("x", x[TOKENS // 2 :], close=True)
    rest = Call(consumer.all)
    assert rest.ends_within(20), f"output has stopped: {bed.waiting_for()}"
    np.testing.assert_array_equal(np.concatenate([*arrays, rest.result()]), expected)


def may_lose_a_node(status):
    """Any sooner it would be a second loss, after which a source that opens waits for a person."""
    are_sound = all(node["state"] == "up" and not node["catching_up"] for node in status["nodes"])
    return are_sound and status["single_copies"] == status["stale_nodes"] == 0


@pytest.mark.parametrize("node", ["n0", "n1", "n2"])
@pytest.mark.parametrize("absence", ["paused", "old disk"])
@pytest.mark.timed
def test_control_a_node_that_missed_the_change_of_run_gives_nothing_of_the_old_one(bed, node, absence):
    bed.start(3)
    begin(bed, salt=1)
    bed.signal([node], signal.SIGSTOP if absence == "paused" else signal.SIGKILL)
    bed.cluster.stop(discard_unread=True)
    go_on = begin(bed, salt=2)
    if absence == "paused":
        bed.signal([node], signal.SIGCONT)
    else:
        bed.spawn(node, bed.processes[node].args)
    require(eventually(lambda: may_lose_a_node(bed.cluster.status()), 15), "the node to return and catch up")
    # It must now do its part, from the new run's snapshot.
    bed.signal([next(other for other in bed.names if other != node)], signal.SIGKILL)
    go_on()
