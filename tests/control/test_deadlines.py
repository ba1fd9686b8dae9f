"""A request that cannot advance is undone, and refused with its reason."""

import signal
import time

import numpy as np
import pytest
from slow_link import slow_down_clients
from testbed import Call, Reader, eventually, noise, require

import retune

FRAME = 256
ONES = np.ones((FRAME, 4), np.float32)


def program(bed, stage, tables=""):
    path = bed.folder / "program.toml"
    inputs = f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n'
    path.write_text(f'{inputs}{tables}\n[stages.y]\nfrom = "x"\n{stage}\n[outputs]\nout = "y"\n')
    return retune.Program.load(path)


def gain(bed):
    return program(bed, 'kind = "gain"', "[tables]\ngains = 1.0")


def status_names(bed, *words):
    lines = bed.cluster.status()["waiting_for"]
    return any(all(word in line for word in words) for line in lines)


@pytest.mark.parametrize("verb", ["replace", "add"])
def test_a_third_change_returns_beside_a_slow_reader(bed, verb):
    cluster, smooth = bed.start(3), program(bed, 'kind = "smooth"\nweight = 0.5')
    cluster.submit(smooth, subscriptions=["default", "archive"])
    bed.keep_feeding(ONES, times_a_second=20)
    punctual = Reader(cluster)

    def archive():
        for array in cluster.read("out", subscription="archive"):
            time.sleep(0.5 * len(array) / FRAME)

    bed.in_background(archive)
    require(eventually(lambda: punctual.tokens > 200 * FRAME, 30), "output to flow")
    for number in range(1, 7):
        call = Call(getattr(cluster, verb), smooth, f"scan{number}", at=number * 10**9)
        assert call.ends_within(40), f"{verb} number {number} is neither carried out nor refused after 40 s"
        assert call.error is None or (call.refused and "the oldest of" in str(call.error)), call.error
        outputs = [output["name"] for output in cluster.status()["run"]["outputs"]]
        assert (f"scan{number}.out" in outputs) == (call.error is None)
        time.sleep(1)


def test_set_is_refused_while_one_of_two_nodes_is_away_and_never_acts(bed):
    cluster = bed.start(2)
    cluster.submit(gain(bed))
    bed.signal(["n0"], signal.SIGSTOP)
    call = Call(cluster.set_table, "gains", np.full(4, 2, np.float32))
    assert eventually(lambda: status_names(bed, "`set`", "on two nodes"), 25)
    assert call.ends_within(100), "it is neither carried out nor refused after 100 s"
    assert call.refused and "no word from n0" in str(call.error), call.error

    bed.signal(["n0"], signal.SIGCONT)
    with cluster.source("x") as source:
        source.send(np.tile(ONES, (100, 1)))
        source.close()
    assert np.array_equal(np.concatenate(list(cluster.read("out"))), np.tile(ONES, (100, 1)))


@pytest.mark.parametrize("nodes", [2, 3])
def test_set_is_answered_when_one_node_is_dead(bed, nodes):
    cluster = bed.start(nodes)
    cluster.submit(gain(bed))
    bed.signal(["n0"], signal.SIGKILL)
    call = Call(cluster.set_table, "gains", np.full(4, 2, np.float32))
    assert call.ends_within(100), "it is neither carried out nor refused after 100 s"
    assert call.refused if nodes == 2 else not call.error


def test_a_run_that_cannot_start_is_withdrawn(bed):
    cluster = bed.start(2)
    bed.signal(["n0"], signal.SIGSTOP)
    call = Call(cluster.submit, gain(bed))
    assert call.ends_within(180), "it is neither carried out nor refused after 180 s"
    assert call.refused and "a second node" in str(call.error), call.error
    assert cluster.status()["run"] is None

    bed.signal(["n0"], signal.SIGCONT)
    cluster.submit(gain(bed))


WIDE_LANES = 1 << 20


def wide_gain_behind_a_slow_link(bed):
    """Only this process's link is slow, and it takes 70 s for the table."""
    slow_down_clients(bed, inwards=60e3)
    bed.start(2)
    path = bed.folder / "wide.toml"
    path.write_text(
        f'frame = 1\n[inputs]\nx = "f32[lane={WIDE_LANES}]"\n[tables]\ngains = 1.0\n'
        '[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'
    )
    return path


def assert_outlasts_its_limit(*request):
    began = time.monotonic()
    call = Call(*request)
    assert call.ends_within(150) and not call.error, call.error
    require(time.monotonic() - began > 50, "the upload to outlast the limit for its size")


def test_submit_is_not_refused_while_its_upload_advances(bed):
    program = retune.Program.load(wide_gain_behind_a_slow_link(bed))
    assert_outlasts_its_limit(bed.cluster.submit, program)


def test_set_is_not_refused_while_its_upload_advances(bed):
    submitted = bed.run("submit", wide_gain_behind_a_slow_link(bed), seconds=120)
    assert submitted.returncode == 0, submitted.stderr
    assert_outlasts_its_limit(bed.cluster.set_table, "gains", noise(1, WIDE_LANES)[0])
