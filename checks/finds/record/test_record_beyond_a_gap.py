"""A feed whose blocks overtake each other, and a second feed of another file."""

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


def feed_beside_a_feed(bed, file="other.npy"):
    """Repeats that until the second is refused. Returns a shell, the first feed, and the refusal."""
    make_nodes_distant(bed, 0.4)
    shell = Shell.of_cluster(bed)
    (bed.folder / "p.toml").write_text(PROGRAM % 'bits = 2, coding = "odd"')
    frames = vdif_frames(voltages(2000 * FRAME, 1), samples=FRAME).values()
    shell.write("x.vdif", (frame[:15] + bytes([1 << 2]) + frame[16:] for frame in frames))
    np.save(bed.folder / "other.npy", voltages(500 * FRAME, 1).view(np.uint8))
    for _ in range(20):
        shell.does("submit p.toml")
        feed = bed.processes["feed"] = shell.start("feed x --from x.vdif --rate 500kB/s")
        # After its first receipts it sends unasked, while earlier blocks still wait for their grants.
        require(
            eventually(lambda: any(it["acknowledged"] > 0 for it in mark(bed, "sources")), 60),
            "input",
        )
        is_fed, said = shell.tries(f"feed x --from {file}")
        if not is_fed:
            return shell, feed, said
        shell.does("stop --discard-unread")
    require(False, "a refusal")


@pytest.mark.open_bug("C119", shows="the refused feed has ended the running one")
def test_a_feed_that_is_refused_for_a_gap_ends_no_source(bed):
    _, feed, said = feed_beside_a_feed(bed)
    assert feed.wait(120) == 0, f"the refused feed has ended the running one: {said}"


def test_control_a_feed_that_is_refused_for_its_place(bed):
    _, feed, _ = feed_beside_a_feed(bed, file="other.npy --at 999999999")
    assert feed.wait(120) == 0
