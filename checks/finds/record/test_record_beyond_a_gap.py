"""A feed whose blocks overtake each other, and a second feed of another file."""

import re

import numpy as np
import pytest
from edge_tools import mark
from files_kit import FRAMES, Shell, make_nodes_distant, vdif_frames, voltages
from testbed import eventually, require

FRAME = 4096
PROGRAM = f"""frame = {FRAME}
parameters.sample_rate = {FRAMES * FRAME}
inputs.x = "u8[antenna=1]"
stages.unpack = {{ from = "x", bit_order = "little", %s }}
outputs.y = "unpack"
"""


def feed_beside_a_feed(bed, is_killed, file="other.npy"):
    """Repeats that until the second is refused. Returns a shell, the first feed, and the refusal."""
    make_nodes_distant(bed, 0.05)
    shell = Shell.of_cluster(bed)
    (bed.folder / "p.toml").write_text(PROGRAM % 'bits = 2, coding = "odd"')
    frames = vdif_frames(voltages(2000 * FRAME, 1), samples=FRAME).values()
    shell.write("x.vdif", (frame[:15] + bytes([1 << 2]) + frame[16:] for frame in frames))
    np.save(bed.folder / "other.npy", voltages(500 * FRAME, 1).view(np.uint8))
    for _ in range(20):
        shell.does("submit p.toml")
        feed = bed.processes["feed"] = shell.start("feed x --from x.vdif --rate 1MB/s")
        require(
            eventually(lambda: any(it["acknowledged"] > 100 * FRAME for it in mark(bed, "sources")), 60),
            "input",
        )
        if is_killed:
            feed.kill()
        is_fed, said = shell.tries(f"feed x --from {file}")
        if not is_fed:
            return shell, feed, said
        shell.does("stop --discard-unread")
    require(False, "a refusal")


@pytest.mark.open_bug("C119", shows="the refused feed has ended the running one")
def test_a_feed_that_is_refused_for_a_gap_ends_no_source(bed):
    _, feed, said = feed_beside_a_feed(bed, is_killed=False)
    assert feed.wait(120) == 0, f"the refused feed has ended the running one: {said}"


def test_control_a_feed_that_is_refused_for_its_place(bed):
    _, feed, _ = feed_beside_a_feed(bed, is_killed=False, file="other.npy --at 999999999")
    assert feed.wait(120) == 0


def replace_beyond_a_gap(bed, is_padded):
    shell, _, said = feed_beside_a_feed(bed, is_killed=True)
    require(found := re.search(r"a gap at samples (\d+)\.\.(\d+)", said), f"a gap, not {said}")
    first, end = map(int, found.groups())
    if is_padded:
        np.save(bed.folder / "gap.npy", np.zeros(((end - first) // 2, 1), np.uint8))
        shell.does("feed x --from gap.npy")
    (bed.folder / "next.toml").write_text(PROGRAM % 'bits = 4, coding = "offset"')
    require(eventually(lambda: not any(it["connected"] for it in mark(bed, "sources")), 60), "no source")
    is_replaced, said = shell.tries(f"replace next.toml --at {end}")
    assert not is_replaced, f"2-bit samples will be unpacked as 4 bits: {said}"
    require("would misread" in said, f"a refusal for the packing, not {said}")


@pytest.mark.open_bug("A114", shows="2-bit samples will be unpacked as 4 bits")
def test_no_replacement_misreads_samples_beyond_a_gap_that_is_partly_padded(bed):
    replace_beyond_a_gap(bed, is_padded=True)


def test_control_with_no_padding(bed):
    replace_beyond_a_gap(bed, is_padded=False)
