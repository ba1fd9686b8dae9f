"""Acknowledged input that goes with no flag and no output, feeds that act although they are refused, and a short `fir`."""

import time

import numpy as np
import pytest
from record_kit import copying, counting, does, load, tries, within
from testbed import require

import retune

HEAD = 'frame = 1000\n[inputs]\nx = "u32[lane=4]"\n'
SHARE = """from retune.language import *
@stage(independent="lane")
def share(x: Read(u32["lane"]), y: Write(u32["lane"])):
    y[0] = 1000000 // x[0]
"""


def is_input_kept_after_a_fault(bed, then):
    """The program that has replaced the first meets a zero at 12,500, and fails. Input goes on to 60,000.

    Gives whether the cluster still has that stretch, of which no output has been made, or has given it to the next program.
    """
    cluster, tokens = bed.start(3), counting(0, 60_000)
    tokens[12_500] = 0
    (bed.folder / "share.py").write_text(SHARE)
    load(
        bed.folder,
        HEAD + '[stages.share]\nkind = "share.py"\nfrom = "x"\n[outputs]\nout = "share"\n',
        "scan2",
    )
    cluster.submit(copying(bed.folder, frame=1000))
    does(bed, "replace scan2.toml --at 10000")
    if then == "queued":
        does(bed, "replace copy.toml --name scan3 --at 1000000")
    cluster.feed("x", tokens)
    require(len(cluster.read("out").all()) == 10_000, "the first program to end at 10,000")
    require(
        isinstance(within(20, lambda: cluster.read("scan2.out").all()).error, retune.StageFault), "the fault"
    )
    if then in ("replace", "add"):
        require("kept for a guest" in tries(bed, "stop")[1], "a plain stop to be refused")
        tries(bed, f"{then} copy.toml --name scan3")
    time.sleep(3)
    return tries(bed, "dump --from 12500 --to 60000 -o kept.npy")[0] and np.array_equal(
        np.load(bed.folder / "kept.npy"), tokens[12_500:]
    )


@pytest.mark.parametrize("then", ["queued", "replace", "add"])
@pytest.mark.open_bug("B50")
def test_input_that_a_failed_scan_leaves_is_not_freed_unasked(bed, then):
    assert is_input_kept_after_a_fault(bed, then)


def test_control_with_no_further_program(bed):
    assert is_input_kept_after_a_fault(bed, None)


def filtered(tmp_path, taps):
    text = f'[inputs]\nx = "f32"\n[stages.fir]\nfrom = "x"\ncoefficients = {taps}\ndecimate = 4\n[outputs]\nout = "fir"\n'
    x = np.arange(10, dtype=np.float32)
    return load(tmp_path, text).reference(x=x)["out"].tolist(), np.convolve(x, taps, "valid")[::4].tolist()


@pytest.mark.open_bug("A76")
def test_a_fir_with_fewer_taps_than_its_step_has_its_last_token(tmp_path):
    got, documented = filtered(tmp_path, [1.0, 2.0])
    assert got == documented


def test_control_a_fir_with_more_taps(tmp_path):
    got, documented = filtered(tmp_path, [1.0, 2.0, 3.0, 4.0, 5.0])
    assert got == documented
