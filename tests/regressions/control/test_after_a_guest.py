"""What the documents promise of best-effort readers and of replays also holds in a run that has had a guest."""

import time

import numpy as np
import pytest

import retune
from testbed import noise, require

FRAME = 256
GAIN = (
    f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n'
    '[stages.gain]\nfrom = "x"\ngains = "gains"\n[outputs]\nout = "gain"\n'
)


def return_to_a_removed_guest(bed, *, waits_for_the_plan):
    """A guest is added with a best-effort subscription, and removed before anybody has read it."""
    cluster = bed.start(3)
    cluster.submit(bed.copying(FRAME, 4))
    cluster.add(bed.copying(FRAME, 4), "guest", at=0, best_effort=True)
    cluster.remove("guest", at=10 * FRAME)
    # A removal counts once the floor is beyond it.
    cluster.feed("x", noise((20 if waits_for_the_plan else 10) * FRAME, 4), close=True)
    cluster.read("out").all()
    time.sleep(3)
    consumer = cluster.read("guest.out", best_effort=True)
    delivered = sum(len(array) for array in consumer)
    assert delivered + sum(map(len, consumer.missed)) == 10 * FRAME, f"{delivered} delivered, {consumer.missed} missed"


@pytest.mark.open_bug("F3")
def test_a_best_effort_reader_is_told_what_it_missed_of_a_guest_that_has_left_the_plan(bed):
    return_to_a_removed_guest(bed, waits_for_the_plan=True)


def test_control_a_best_effort_reader_is_told_what_it_missed_of_a_guest_that_is_still_in_the_plan(bed):
    return_to_a_removed_guest(bed, waits_for_the_plan=False)


def replay(bed, *, guest):
    cluster, x, folder = bed.start(3), noise(10_000, 4), bed.folder
    (folder / "gain.toml").write_text(GAIN)
    np.save(folder / "x.npy", x)
    cluster.submit(retune.Program.load(folder / "gain.toml"))
    if guest:
        cluster.add(retune.Program.load(folder / "gain.toml"), "guest", at=1000)
    cluster.set_table("gains", np.full(4, 2), at=3000)
    cluster.feed("x", x, close=True)
    output = cluster.read("out").all()
    require(bed.run("tables", "--save", folder / "history").returncode == 0, "the history to be saved")
    files = ["--input", f"x={folder / 'x.npy'}", "--output", f"out={folder / 'again.npy'}"]
    done = bed.run("reference", folder / "gain.toml", "--history", folder / "history", *files)
    assert done.returncode == 0, done.stderr
    np.testing.assert_array_equal(np.load(folder / "again.npy"), output)


@pytest.mark.open_bug("F3")
def test_the_host_can_be_replayed_from_a_history_that_has_a_guests_table(bed):
    replay(bed, guest=True)


def test_control_the_host_can_be_replayed_if_there_was_no_guest(bed):
    replay(bed, guest=False)
