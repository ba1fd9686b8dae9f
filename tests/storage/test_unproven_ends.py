"""A source dies with the holders of its last blocks, of which no controller has heard, and its successor sends other bytes."""

import signal
import subprocess
import tomllib

import numpy as np
import pytest
from durability_kit import await_state, kill, restart, start
from testbed import Call, eventually, noise, require

import retune

FRAME, LANES = 1024, 4
REAL = noise(8 * FRAME, LANES)
OTHER = np.concatenate([REAL, REAL]) + 1


def of_run(bed, name):
    return bed.cluster.status()["run"][name]


def submit(bed, **options):
    cluster = start(bed, 3)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, **options)
    # It holds the input, and reads it only in the end.
    cluster.read("out", subscription="late")
    return cluster


def feed_unheard(bed):
    source = bed.cluster.source("x")
    kill(bed, "controller")
    source.send(REAL)
    source.flush()


def replace_every_disk(bed):
    kill(bed, *bed.names, wipe=True)
    restart(bed, "controller", *bed.names)
    await_state(bed, "up", *bed.names)


def take(consumer, count):
    tokens = [next(consumer)]
    while consumer.position < count:
        tokens.append(next(consumer))
    return np.concatenate(tokens)


def test_what_a_connected_reader_has_had_is_withheld_from_all_others(bed):
    cluster = submit(bed, give_up_after=1)
    early = cluster.read("out", subscription="early")
    feed_unheard(bed)
    np.testing.assert_array_equal(take(early, len(REAL)), REAL)
    replace_every_disk(bed)

    cluster.feed("x", OTHER, close=True)
    late = cluster.read("out", subscription="late")
    with pytest.warns(UserWarning):
        np.testing.assert_array_equal(late.all(), np.concatenate([0 * REAL, OTHER[len(REAL) :]]))
        np.testing.assert_array_equal(early.all(), OTHER[len(REAL) :])
    assert sum(map(len, late.withheld)) == len(REAL) and not early.void


def test_a_successor_waits_and_a_recording_that_nobody_could_ask_lists_its_void_tokens(bed):
    cluster, path = submit(bed), bed.folder / "out.npy"
    read = ["read", "out", "--subscription", "early", "--to", path]
    reader = subprocess.Popen(bed.command(*read))
    try:
        require(eventually(path.exists, 20), "the reader to begin")
        feed_unheard(bed)
        require(eventually(lambda: len(np.load(path)) == len(REAL), 20), "the tokens to be recorded")
    finally:
        reader.send_signal(signal.SIGKILL)
        reader.wait()
    replace_every_disk(bed)

    feeding = Call(cluster.feed, "x", OTHER, close=True)
    assert eventually(lambda: of_run(bed, "missing"), 20) and not feeding.ends_within(2)
    assert [it["tokens"] for it in of_run(bed, "missing")["unproven"]] == [0]
    assert all(it in bed.run("status").stdout for it in ["so its successor waits", "retune give-up"])
    cluster.give_up()
    assert (
        feeding.ends_within(20) and "a new source sends `x` 0..4 from token 0 on" in bed.run("status").stdout
    )

    told = bed.run(*read)
    assert (
        told.returncode == 0 and f"tokens 0..{len(REAL)}, which this reader has had, are void" in told.stderr
    )
    assert tomllib.loads((bed.folder / ".out.npy.retune").read_text())["lost"]["void"] == [[0, len(REAL)]]
    np.testing.assert_array_equal(np.load(path), np.concatenate([REAL, OTHER[len(REAL) :]]))
    late = cluster.read("out", subscription="late")
    with pytest.warns(UserWarning, match="from 0 on that were read before"):
        np.testing.assert_array_equal(late.all(), OTHER)
    assert (late.may_differ_from, late.void) == (0, [])


def test_a_source_that_has_left_may_still_go_on(bed):
    cluster = submit(bed)
    with cluster.source("x") as source:
        source.send(REAL[:100])
    source.send(REAL[100:])
    source.close()
    np.testing.assert_array_equal(cluster.read("out", subscription="late").all(), REAL)


@pytest.mark.filterwarnings("ignore")
def test_a_reader_is_not_taken_for_that_of_another_output_whose_subscription_has_its_name(bed):
    cluster, program = start(bed, 3), retune.Program(frame=FRAME)
    x = program.input("x", f"f32[lane={LANES}]")
    for name in "monitor", "out":
        program.output(name, program.stage("scale", x, by=1.0))
    cluster.submit(
        program, tune=False, give_up_after=1, subscriptions=["default=monitor", "default=out", "late=out"]
    )
    cluster.read("monitor", lane=range(2))
    early, halves = cluster.read("out"), (range(2), range(2, 4))
    sources = [cluster.source("x", lane=it) for it in halves]
    for tokens in REAL[:FRAME], REAL[FRAME:]:
        for source, lanes in zip(sources, halves, strict=True):
            source.send(tokens[:, lanes])
            source.flush()
        np.testing.assert_array_equal(take(early, source.position), tokens)
        # Only once there has been output does everybody have the plan.
        if source.position == FRAME:
            kill(bed, "controller")
    del sources, source
    replace_every_disk(bed)

    def feed_others(lanes):
        source = cluster.source("x", lane=lanes)
        source.send(OTHER[source.position :, lanes])
        source.close()

    assert all(it.ends_within(30) and not it.error for it in [Call(feed_others, lanes) for lanes in halves])
    assert not cluster.read("out", subscription="late").all()[: len(REAL)].any()
    early.all()
    assert not early.void
