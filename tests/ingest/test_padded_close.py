"""A close after a flagged slice was padded from a file that makes no flags."""

import time

import numpy as np
import pytest
from edge_tools import mark, stored
from files_kit import RATE, SAMPLES, Shell, copying, flags, make_nodes_distant, vdif_frames, voltages
from test_beyond_a_gap import acknowledged, feed_after_any_gaps
from testbed import eventually, require

PAD = "feed x --slice antenna=1 --from zeros.npy"


@pytest.mark.parametrize("lines", [[PAD, "feed x --slice antenna=1 --close"], [f"{PAD} --close"]])
def test_a_padded_slice_closes_only_together_with_its_flags(bed, lines):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=2]", arrived=flags(2)), f"sample_rate = {RATE}")
    shell.does("submit p.toml")
    for antenna, frames in enumerate([20, 10]):
        shell.write("x.vdif", vdif_frames(voltages(frames * SAMPLES, 1), threads=[antenna]).values())
        shell.does(f"feed x --slice antenna={antenna} --from x.vdif")
    np.save(bed.folder / "zeros.npy", np.zeros((10 * SAMPLES, 1), np.int8))
    np.save(bed.folder / "missing.npy", np.zeros((10, 1), np.uint8))
    for line in lines[:-1]:
        shell.does(line)
    is_closed, said = shell.tries(lines[-1])
    assert not is_closed and "feed 10 tokens to this slice of `arrived`" in said, said
    shell.does("feed arrived --slice antenna=1 --from missing.npy")
    assert "already" not in shell.does(lines[-1])
    assert shell.output("out_arrived").tolist() == [[1, 1]] * 10 + [[1, 0]] * 10
    assert len(shell.output("out_x")) == 20 * SAMPLES


def test_the_flags_of_padding_follow_those_that_a_killed_feed_has_left(bed):
    make_nodes_distant(bed, 0.3)
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=1]", arrived=flags(1)), f"sample_rate = {RATE}", frame=SAMPLES)
    shell.does("submit p.toml")
    shell.write("x.vdif", vdif_frames(voltages(600 * SAMPLES, 1)).values())
    feed = bed.processes["feed"] = shell.start(f"feed x --from x.vdif --rate {RATE}B/s")
    require(eventually(lambda: mark(bed, "ingested") > RATE, 30), "input")
    feed.kill()
    np.save(bed.folder / "zeros.npy", np.zeros((10 * SAMPLES, 1), np.int8))
    is_fed, said, gaps = feed_after_any_gaps(shell, "feed x --from zeros.npy", np.zeros(1, np.int8))
    assert is_fed, said
    is_real = stored(bed, "x", 0, acknowledged(bed)).reshape(-1, SAMPLES).any(axis=1)
    assert (~is_real).sum() == 10 + sum(map(len, gaps)) // SAMPLES
    np.save(bed.folder / "missing.npy", due := is_real[is_real.argmin() :, None].astype(np.uint8))
    assert f"feed {len(due)} tokens" in shell.tries("feed x --close")[1]
    shell.does("feed arrived --from missing.npy")
    shell.does("feed x --close")
    is_real = shell.output("out_x").reshape(-1, SAMPLES).any(axis=1)
    assert shell.output("out_arrived").ravel().tolist() == is_real.tolist()


def test_a_closing_feed_of_padding_waits_out_an_outage(bed):
    shell = Shell.of_cluster(bed)
    copying(bed.folder, dict(x="i8[antenna=1]", arrived=flags(1)), f"sample_rate = {RATE}")
    shell.write("x.vdif", vdif_frames(voltages(10 * SAMPLES, 1)).values())
    np.save(bed.folder / "zeros.npy", np.zeros((50 * SAMPLES, 1), np.int8))
    np.save(bed.folder / "missing.npy", np.zeros((50, 1), np.uint8))
    for line in "submit p.toml", "feed x --from x.vdif", "feed arrived --from missing.npy":
        shell.does(line)
    feed = bed.processes["feed"] = shell.start(f"feed x --from zeros.npy --close --rate {RATE}B/s")
    require(eventually(lambda: mark(bed, "ingested") > 10 * SAMPLES, 30), "padding")
    bed.processes["controller"].kill()
    time.sleep(25)
    bed.spawn("controller", bed.processes["controller"].args)
    assert feed.wait(60) == 0, feed.stdout.read()
    assert len(shell.output("out_arrived")) == 60
