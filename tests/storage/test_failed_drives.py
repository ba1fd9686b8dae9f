"""One of a node's drives fails, while the others go on."""

import pytest
from drives_kit import spawn, start_nodes
from durability_kit import allow, await_all_clear, blocks, disk_fault, is_all_clear, kill, restart
from testbed import Call, Shim, eventually, noise, require

FRAME, FRAMES, LANES = 1024, 60, 4
TOKENS = noise(FRAMES * FRAME, LANES)


def start(bed, nodes):
    """Drive b of n0 can be spoilt."""
    allow(180)
    shim = Shim(bed.folder, "faulty_disk", DISK_FLAGS=bed.folder / "n0", DISK_FOLDER=bed._data / "n0/b")
    cluster = start_nodes(bed, nodes, "ab", {"n0": {"shim": shim}})
    cluster.submit(bed.copying(frame=FRAME, lanes=LANES), tune=False, subscriptions=["reader", "idle"])
    return cluster, shim


def rejoin(bed, drives, shim):
    kill(bed, "n0")
    spawn(bed, "n0", drives, shim)
    require(eventually(lambda: bed.nodes()["n0"]["pid"] == bed.processes["n0"].pid, 20), "n0 to join again")
    await_all_clear(bed, 60)


@pytest.mark.parametrize("fault", ["hung", "dead"])
def test_a_drive_that_nothing_reads_or_writes_is_found_to_have_failed_and_is_named(bed, fault):
    cluster, shim = start(bed, 2)
    rejoin(bed, "a", shim)
    cluster.feed("x", TOKENS)
    rejoin(bed, "ab", shim)
    disk_fault(bed, "n0", fault).touch()
    assert eventually(lambda: bed.nodes_that_are("down") == ["n0"], 60), "the drive goes unnoticed"
    assert not is_all_clear(bed)
    assert eventually(lambda: str(bed._data / "n0/b") in str(cluster.status()["waiting_for"]), 20)
    disk_fault(bed, "n0", fault).unlink()
    assert eventually(lambda: bed.nodes_that_are("up") == bed.names, 60)


def test_last_copies_on_a_sound_drive_are_rescued_beside_a_hung_one(bed):
    cluster, shim = start(bed, 2)
    cluster.feed("x", TOKENS, close=True)
    rejoin(bed, "ab", shim)  # So that no block is in its memory.

    def frames_on(*folders):
        stored = b"".join((bed._data / folder / "blocks").read_bytes() for folder in folders)
        return {at for at in range(FRAMES) if TOKENS[at * FRAME :][:16].tobytes() in stored}

    sound = frames_on("n0/a")
    require(5 < len(sound) < FRAMES - 5, "both drives to have blocks")
    disk_fault(bed, "n0", "hung").touch()
    kill(bed, "n1", wipe=True)
    restart(bed, "n1")
    spawn(bed, "n2", "a")
    require(eventually(lambda: "n2" in blocks(bed), 20), "n2 to join")
    Call(cluster.read("out", subscription="reader").all)
    others = "n1/a", "n1/b", "n2/a"
    assert eventually(lambda: sound <= frames_on(*others), 60), f"not rescued: {sound - frames_on(*others)}"
