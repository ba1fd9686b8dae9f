"""What is named as missing, when it is given up, and what becomes of the nodes that had it."""

import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from durability_kit import await_all_clear, await_state, disk_fault, kill, restart, start
from testbed import Call, Reader, eventually, noise, require

import retune

FRAME, LANES = 1024, 4
TOKENS = noise(40 * FRAME, LANES)
FED = 20 * FRAME


def of_run(bed, name):
    return bed.cluster.status()["run"][name]


def begin(bed, nodes, **options):
    cluster = start(bed, nodes)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, **options)
    cluster.feed("x", TOKENS[:FED])
    await_all_clear(bed)
    return cluster


def reboot(bed, *names):
    """They lose the proof that their disks are current."""
    for note in Path("/dev/shm").glob("retune-witnesses-*/*/note"):
        try:
            if any(bytes(bed._data / name) in note.read_bytes() for name in names):
                shutil.rmtree(note.parent)
        except FileNotFoundError:
            pass  # It was another test's.
    restart(bed, *names)
    await_state(bed, "up", *names)


def holders_of(bed, tokens):
    return [name for name in bed.names if tokens.tobytes() in (bed._data / name / "blocks").read_bytes()]


def replace(bed, *names):
    kill(bed, *names, wipe=True)
    restart(bed, *names)


def test_the_time_counts_from_when_input_went_missing_however_long_its_nodes_were_in_doubt(bed):
    begin(bed, 5, give_up_after=600)
    kill(bed, *bed.names)
    reboot(bed, *bed.names[1:])
    await_state(bed, "down", "n0")
    require(eventually(lambda: bed.cluster.status()["single_copies"] == 0, 20), "the copies to be restored")
    require(all(it["in_doubt"] for it in bed.nodes().values()), "all nodes to stay in doubt")

    pairs = (set(holders_of(bed, frame)) - {"n0"} for frame in np.split(TOKENS[:FED], FED // FRAME))
    pair, began = next(it for it in pairs if len(it) == 2), time.monotonic()
    kill(bed, *pair)
    await_state(bed, "down", *pair)
    require(eventually(lambda: of_run(bed, "missing"), 30), "input to be missing")
    left = of_run(bed, "missing")["give_up_in_seconds"]
    assert left >= 600 - (time.monotonic() - began)


def test_nodes_that_a_source_has_gone_on_without_stay_listed_and_bring_back_what_was_kept(bed):
    cluster = begin(bed, 4, keep=600, give_up_after=0)
    reader = Reader(cluster, expected=TOKENS)
    require(eventually(lambda: of_run(bed, "floor") == FED, 20), "the output to be confirmed")
    away = holders_of(bed, TOKENS[:FRAME])[:2]
    kill(bed, *away)
    await_state(bed, "down", *away)
    cluster.feed("x", TOKENS[FED:])
    bed.assert_gets(reader, len(TOKENS), 20)
    assert bed.nodes_that_are("down") == away and not of_run(bed, "losses")

    restart(bed, *away)
    assert eventually(lambda: bed.nodes_that_are("up") == bed.names and not of_run(bed, "missing"), 30)
    np.testing.assert_array_equal(np.load(cluster.dump(bed.folder / "dump.npy", 0, len(TOKENS))), TOKENS)


def test_one_more_dead_node_needs_no_person_after_a_give_up(bed):
    cluster = start(bed, 6)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    source = cluster.source("x")
    source.send(TOKENS[:FED])
    source.flush()
    kill(bed, "n0", "n1")
    await_state(bed, "down", "n0", "n1")
    cluster.give_up()
    assert eventually(lambda: not any(it["in_doubt"] for it in bed.nodes().values()), 30)
    await_all_clear(bed)
    kill(bed, "n2")
    feeding = Call(cluster.feed, "x", TOKENS[FED:], close=True)
    assert feeding.ends_within(30), bed.waiting_for()
    feeding.result()


def test_a_source_opens_once_a_rotten_block_has_been_given_up(bed):
    cluster = begin(bed, 4, keep=600)
    rotten = TOKENS[5 * FRAME : 6 * FRAME]
    holders = holders_of(bed, rotten)
    kill(bed, *holders)
    for name in holders:
        with open(bed._data / name / "blocks", "r+b") as file:
            file.seek(file.read().index(rotten.tobytes()) + 100)
            file.write(b"\xff" * 4)
    restart(bed, *holders)
    require(eventually(lambda: of_run(bed, "missing"), 30), "the block to be missing")
    cluster.give_up()
    feeding = Call(cluster.feed, "x", TOKENS[FED:], close=True)
    assert feeding.ends_within(30), bed.waiting_for()
    feeding.result()
    assert eventually(lambda: bed.cluster.status()["unreadable_copies"] == 0, 20)


def test_a_lost_table_is_named_and_the_same_contents_bring_it_back(bed):
    cluster, program, taps = start(bed, 3), retune.Program(frame=FRAME), np.float32([2, 3])
    x = program.input("x", f"f32[lane={LANES}]")
    program.output("out", program.stage("fir", x, coefficients=taps))
    cluster.submit(program, tune=False)
    replace(bed, *bed.names)
    assert eventually(lambda: of_run(bed, "missing"), 30), "status names nothing"
    [missing] = of_run(bed, "missing")["tables"]
    with pytest.raises(retune.ClusterError, match="a table cannot be given up"):
        cluster.give_up()

    cluster.set_table(missing["table"], taps)
    cluster.feed("x", TOKENS, close=True)
    reading = Call(cluster.read("out").all)
    assert reading.ends_within(30), bed.waiting_for()
    np.testing.assert_array_equal(reading.result(), program.reference(x=TOKENS)["out"])
    assert eventually(lambda: not of_run(bed, "missing"), 20)


def test_a_source_restores_its_open_frame_as_often_as_it_is_lost(bed):
    cluster = start(bed, 2)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, keep=600)
    reader, source, end = Reader(cluster, expected=TOKENS), cluster.source("x"), FRAME + 100
    source.send(TOKENS[:end])
    source.flush()
    # The first frame is kept for dumps, and stays missing, so the same nodes stay suspects.
    require(eventually(lambda: of_run(bed, "floor") >= FRAME, 20), "the first frame to be confirmed")

    def is_restored():
        files = [bed._data / name / "blocks" for name in bed.names]
        return all(it.exists() and TOKENS[FRAME:end].tobytes() in it.read_bytes() for it in files)

    for _ in range(2):
        replace(bed, *bed.names)
        assert eventually(is_restored, 20)
        require(eventually(lambda: of_run(bed, "missing"), 20), "the kept frame to be missing")
    source.send(TOKENS[end:])
    source.close()
    bed.assert_gets(reader, len(TOKENS), 20)


def beside_a_failing_disk(bed, fault):
    """One holder of a block dies. The other, which has it only on disk, goes down for that."""
    cluster = start(bed, 4, faulty_disks=True)
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, give_up_after=0)
    source = cluster.source("x")
    source.send(TOKENS[:FED])
    source.flush()
    await_all_clear(bed)
    dead, failed = holders_of(bed, TOKENS[5 * FRAME : 6 * FRAME])[:2]
    kill(bed, failed)
    restart(bed, failed)
    require(
        eventually(lambda: bed.nodes()[failed]["pid"] == bed.processes[failed].pid, 20), "the node to rejoin"
    )
    await_all_clear(bed)
    for it in fault:
        disk_fault(bed, failed, it).touch()
    kill(bed, dead)
    source.send(TOKENS[FED:])
    source.flush()
    await_state(bed, "down", dead, failed)
    return source


def test_input_whose_last_copy_is_on_a_hung_disk_is_given_up(bed):
    beside_a_failing_disk(bed, ["hung"]).close()
    reading = Call(bed.cluster.read("out").all)
    assert reading.ends_within(40), bed.waiting_for()
    require(of_run(bed, "losses"), "the hung disk to have a last copy")


def test_what_a_node_with_a_full_disk_can_read_is_not_given_up(bed):
    beside_a_failing_disk(bed, ["slow", "full"])
    bed.cluster.feed("x", TOKENS[:0], close=True)
    bed.assert_gets(Reader(bed.cluster, expected=TOKENS), len(TOKENS), 60)
    assert not of_run(bed, "losses")


def test_slices_are_fed_in_turn_after_a_give_up(bed):
    cluster, halves = start(bed, 4), (range(2), range(2, 4))
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False)
    reader = Reader(cluster)

    def feed(*ends):
        for lanes, end in zip(halves, ends, strict=True):
            with cluster.source("x", lanes) as source:
                source.send(TOKENS[source.position : end * FRAME, lanes])

    feed(4, 5)
    require(eventually(lambda: of_run(bed, "floor") == 4 * FRAME, 20), "the output to be confirmed")
    kill(bed, "n0", "n2")
    await_state(bed, "down", "n0", "n2")
    cluster.give_up()
    feeding = Call(feed, 40, 40)
    assert feeding.ends_within(40), bed.waiting_for()
    feeding.result()
    bed.assert_gets(reader, len(TOKENS), 20)
