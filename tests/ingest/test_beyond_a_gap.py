"""A feed's blocks overtake each other, so one that is killed can leave samples beyond a gap."""

import re

import numpy as np
import pytest
from edge_tools import mark
from files_kit import FRAMES, Shell, flags, make_nodes_distant, vdif_frames, voltages
from testbed import eventually, require

FRAME = 4096
PROGRAM = f"""frame = {FRAME}
parameters.sample_rate = {FRAMES * FRAME}
inputs.x = "u8[antenna=1]"
inputs.arrived = {flags(1, FRAME)}
stages.unpack = {{ from = "x", bit_order = "little", %s }}
stages.copy.from = "x"
stages.seen = {{ kind = "copy", from = "arrived" }}
outputs = {{ y = "unpack", bytes = "copy", flags = "seen" }}
"""


def acknowledged(bed):
    return sum(it["acknowledged"] for it in mark(bed, "sources") if it["input"] == "x")


def feed_after_any_gaps(shell, line, token):
    """Pads each gap for which `line` is refused. Returns whether it then succeeds, what it says, and the gaps."""
    gaps = []
    while found := re.search(r"left a gap at samples (\d+)\.\.(\d+)", (outcome := shell.tries(line))[1]):
        gaps.append(gap := range(*map(int, found.groups())))
        np.save(shell.folder / "gap.npy", np.zeros((len(gap), *token.shape), token.dtype))
        shell.does(f"feed x --from gap.npy --at {gap.start}")
        # A file of zeros begins with the whole of that one.
        line = line.removesuffix(" --again") + " --again"
    return *outcome, gaps


def leave_strays(bed):
    """Returns a shell, and the first gap."""
    make_nodes_distant(bed, 0.3)
    shell = Shell.of_cluster(bed)
    (bed.folder / "p.toml").write_text(PROGRAM % 'bits = 2, coding = "odd"')
    frames = vdif_frames(voltages(2000 * FRAME, 1), samples=FRAME).values()
    shell.write("x.vdif", (frame[:15] + bytes([1 << 2]) + frame[16:] for frame in frames))
    for _ in range(20):
        shell.does("submit p.toml")
        feed = bed.processes["feed"] = shell.start("feed x --from x.vdif --rate 500kB/s")
        # After its first receipts it sends unasked, while earlier blocks still wait for their grants.
        require(eventually(lambda: acknowledged(bed) > 0, 60), "input")
        feed.kill()
        source = bed.cluster.source("x")
        if source.strays:
            return shell, range(source.position, source.strays[0].start)
        shell.does("stop --discard-unread")
    require(False, "a kill that leaves a gap")


def test_another_file_is_refused_until_there_is_room_for_all_of_it(bed):
    shell, gap = leave_strays(bed)
    np.save(bed.folder / "next.npy", values := voltages(500 * FRAME, 1).view(np.uint8))
    for _ in range(2):
        is_fed, said = shell.tries("feed x --from next.npy")
        assert not is_fed and f"a gap at samples {gap.start}..{gap.stop}" in said, said
    is_fed, said, gaps = feed_after_any_gaps(shell, "feed x --from next.npy", values[0])
    assert is_fed and gaps[0] == gap, said
    with bed.cluster.source("arrived") as rows:
        rows.send(np.ones((acknowledged(bed) // FRAME - rows.position, 1), np.uint8))
    shell.does("feed x --close")
    assert np.array_equal(shell.output("bytes")[-len(values) :], values)


@pytest.mark.parametrize("padder", [None, "feed", "source"])
def test_no_replacement_misreads_them(bed, padder):
    shell, gap = leave_strays(bed)
    padding = np.zeros((len(gap) // 2, 1), np.uint8)
    if padder == "feed":
        np.save(bed.folder / "gap.npy", padding)
        shell.does("feed x --from gap.npy")
    elif padder == "source":
        bed.cluster.feed("x", padding)
    (bed.folder / "next.toml").write_text(PROGRAM % 'bits = 4, coding = "offset"')
    require(eventually(lambda: not any(it["connected"] for it in mark(bed, "sources")), 60), "no source")
    assert "would misread" in shell.tries(f"replace next.toml --at {gap.stop}")[1]
