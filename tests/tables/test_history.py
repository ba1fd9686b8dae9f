"""`retune tables --save DIR --follow` "keeps a folder up to date until the stream ends", so that it can be replayed."""

import itertools
import time
import tomllib

import numpy as np
import pytest

import retune
from edge_tools import ANTENNAS, CHANNELS, chain, launch, voltages
from testbed import Call, eventually, require

SAMPLES = voltages(600_000)


@pytest.mark.parametrize("is_early", [True, False], ids=["one_slice_closes_early", "control"])
def test_a_followed_history_replays_the_run(bed, is_early):
    """Two slices are fed. One may be closed while the other is still far behind, and the gains change after that."""
    cluster = bed.start(2)
    cluster.submit(chain(bed), lead=0.2)
    follower = launch(bed, "follower", "tables", "--save", bed.folder / "history", "--follow")
    reader = Call(lambda: cluster.read("beams").all())
    left, right = cluster.source("antennas", range(0, 4)), cluster.source("antennas", range(4, 8))
    left.send(SAMPLES[:, :4])
    left.close() if is_early else left.flush()
    for step, piece in enumerate(np.split(SAMPLES[:, 4:], 60)):
        right.send(piece)
        time.sleep(0.08)
        if step in (20, 30):
            cluster.set_table("correct.gains", np.full((ANTENNAS, CHANNELS), step / 50))
    right.flush()
    time.sleep(1)
    right.close()
    require(reader.ends_within(10) and follower.wait(10) == 0, "the reader and the follower to finish")
    np.save(bed.folder / "in.npy", SAMPLES)

    files = ["--input", f"antennas={bed.folder}/in.npy", "--output", f"beams={bed.folder}/again.npy"]
    replay = bed.run("reference", bed.folder / "chain.toml", "--history", bed.folder / "history", *files)

    later = bed.run("tables", "--save", bed.folder / "history")
    assert replay.returncode == 0, f"{replay.stderr}\nSaving it again says: {later.stderr}"
    assert np.array_equal(np.load(bed.folder / "again.npy"), reader.result())


UNEVEN = """
frame = 64
[inputs]
x = "f32"
slow = "f32"
[stages.decimate]
from = "x"
by = 7
[stages.add]
from = ["decimate", "slow"]
[stages.gain]
from = "add"
[outputs]
out = "gain"
"""


@pytest.mark.parametrize("lengths", [(7003, 3000), (7003, 100), (0, 0)])
@pytest.mark.parametrize("fixed_tables", [False, True])
def test_a_follower_ends_though_the_inputs_end_in_different_places(bed, lengths, fixed_tables):
    (bed.folder / "uneven.toml").write_text(UNEVEN)
    cluster = bed.start(2)
    cluster.submit(retune.Program.load(bed.folder / "uneven.toml"), fixed_tables=fixed_tables)
    follower = launch(bed, "follower", "tables", "--save", bed.folder / "history", "--follow")

    for name, length in zip(["x", "slow"], lengths):
        cluster.feed(name, np.ones(length, np.float32), close=True)

    assert follower.wait(60) == 0


def test_a_save_names_a_first_table_that_was_given_as_an_array_and_is_gone(bed):
    cluster, program = bed.start(2), chain(bed)
    program.set_table("correct.gains", np.full((ANTENNAS, CHANNELS), 0.5))
    cluster.submit(program)
    cluster.set_table("correct.gains", np.full((ANTENNAS, CHANNELS), 2), at=8192)
    cluster.feed("antennas", SAMPLES[:200_000], close=True)
    cluster.read("beams").all()
    folders = (bed.folder / f"history{attempt}" for attempt in itertools.count())

    def save():
        folder = next(folders)
        return bed.run("tables", "--save", folder), len(list(folder.glob("correct.gains*.npy")))

    require(eventually(lambda: save()[1] == 1, 30), "the nodes to drop the first version")
    saved, _ = save()

    assert saved.returncode and "correct.gains" in saved.stderr, saved.stderr


TWO_OUTPUTS = """
frame = 100
[inputs]
x = "f32"
[stages.gain]
from = "x"
[stages.other]
kind = "{kind}"
from = "x"
[outputs]
tuned = "gain"
plain = "other"
"""


@pytest.mark.parametrize("kind", ["copy", "gain"])
def test_a_history_replays_after_an_output_was_removed(bed, kind):
    """The horizon stays at the removal, unless the other stage has a table too. Then it must still be heeded."""
    (bed.folder / "two.toml").write_text(TWO_OUTPUTS.format(kind=kind))
    cluster, tokens = bed.start(2), np.arange(10_000, dtype=np.float32)
    cluster.submit(retune.Program.load(bed.folder / "two.toml"), lead=0.3)
    cluster.set_table("gain.gains", np.float32(2), at=500)
    require(bed.run("tables", "--save", bed.folder / "history").returncode == 0, "a first save")
    follower = launch(bed, "follower", "tables", "--save", bed.folder / "history", "--follow")
    cluster.remove("tuned", at=2000)
    cluster.feed("x", tokens, close=True)
    outputs = {name: cluster.read(name).all() for name in ["tuned", "plain"]}
    require(follower.wait(60) == 0, "the follower to finish")

    def replay(tokens):
        np.save(bed.folder / "in.npy", tokens)
        files = [f"--input=x={bed.folder}/in.npy", *(f"--output={name}={bed.folder}/{name}.npy" for name in outputs)]
        return bed.run("reference", bed.folder / "two.toml", "--history", bed.folder / "history", *files)

    replayed = replay(tokens)

    assert replayed.returncode == 0, replayed.stderr
    for name, output in outputs.items():
        assert np.array_equal(np.load(bed.folder / f"{name}.npy")[: len(output)], output)
    horizon = tomllib.loads((bed.folder / "history" / "history.toml").read_text())["horizon"]
    assert ("complete only up to" in replay(np.resize(tokens, horizon + 1)).stderr) == (kind == "gain")
