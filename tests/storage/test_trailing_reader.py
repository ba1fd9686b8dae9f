"""What a reader has missed while it was away is kept on disk, and is not computed again. No answer depends on that."""

import numpy as np
import pytest
from durability_kit import kill, start
from testbed import HANG_SECONDS, Reader, eventually, require

import retune

FRAME, LANES, FRAMES, PAGE = 1 << 14, 12, 192, 4096
"""The output is as large as the input, and over twice what the nodes' caches of results hold."""
PROGRAM = f"""frame = {FRAME}
[inputs]
x = "f32[lane={LANES}]"
[stages]
last = {{ from = "x", %s }}
[outputs]
out = "last"
"""
STAGES = {
    "stateless": ('kind = "scale", by = 3', lambda x: x * np.float32(3)),
    "state": ('kind = "accumulate"', lambda x: np.cumsum(x, axis=0, dtype=np.float32)),
}


@pytest.fixture(autouse=True)
def three_nodes(bed):
    start(bed, 3, memory="96MiB", disk="512MiB")
    yield
    assert not bed.crashed()


def run_without_the_second_reader(bed, program, layouts=()):
    """Switches to each of `layouts` on the way. Returns the output, once the first reader has all of it."""
    (stage, compute), path = STAGES[program], bed.folder / "program.toml"
    path.write_text(PROGRAM % stage)
    bed.cluster.submit(retune.Program.load(path), subscriptions=["punctual", "away"], tune=False)
    x = np.random.default_rng(0).random((FRAMES * FRAME, LANES), np.float32)
    expected, source, sent = compute(x), bed.cluster.source("x"), 0
    reader = Reader(bed.cluster, expected=expected, subscription="punctual")
    # In short stretches, so that nodes hear of the gap between the readers as it opens.
    for index, stretch in enumerate(np.split(x, 12)):
        if index % 4 == 3 and index // 4 < len(layouts):
            bed.in_background(lambda to=layouts[index // 4]: bed.cluster.switch(to, force=True))
        source.send(stretch)
        sent += len(stretch)
        bed.wait(lambda sent=sent: confirmed(bed) >= sent - 4 * FRAME, 5, "the first reader's confirmation")
    source.close()
    assert reader.call.ends_within(HANG_SECONDS) and reader.is_exact and reader.tokens == len(x)
    return expected


def confirmed(bed):
    return max(it["confirmed"] for it in bed.cluster.status()["run"]["subscriptions"])


def copies(bed, expected):
    """The files and offsets at which frames of the output begin."""
    starts, found = {token.tobytes()[:16] for token in expected[::FRAME]}, []
    for path in (bed._data / name / "blocks" for name in bed.names):
        data = path.read_bytes()
        found += [(path, at) for at in range(0, len(data), PAGE) if data[at : at + 16] in starts]
    return found


def come_back(bed, expected, **lanes):
    reader = Reader(bed.cluster, expected=expected, subscription="away", **lanes)
    assert reader.call.ends_within(HANG_SECONDS), f"it hangs at token {reader.tokens}"
    reader.call.result()
    assert reader.is_exact and reader.tokens == len(expected)


@pytest.mark.parametrize("program", STAGES)
def test_missed_output_is_kept_and_what_has_rotted_of_it_is_made_again(bed, program):
    expected = run_without_the_second_reader(bed, program)
    found = copies(bed, expected)
    assert len(found) >= FRAMES * 3 // 4
    for path, offset in found[::5]:
        with path.open("r+b") as file:
            file.seek(offset + 100)
            file.write(b"rotten")
    come_back(bed, expected)


@pytest.mark.parametrize("program", STAGES)
def test_a_slice_is_exact_after_the_plans_that_made_it_have_gone(bed, program):
    expected = run_without_the_second_reader(bed, program, ["corner-turn", "dealt"])
    require(
        eventually(lambda: bed.cluster.status()["run"]["plans"][0]["epoch"] > 1, 20), "the first plan to go"
    )
    come_back(bed, expected[:, 3:10], lane=range(3, 10))


def test_what_a_lost_node_had_kept_is_made_again(bed):
    expected = run_without_the_second_reader(bed, "stateless")
    (path, _), *_ = copies(bed, expected)
    kill(bed, path.parent.name, wipe=True)
    come_back(bed, expected)
