"""A table whose upload was given up must not spoil later updates."""

import numpy as np
import pytest

import retune
from testbed import Reader, eventually, noise, require

FRAME, LANES = 1024, 64
INPUT = f'frame = {FRAME}\n[inputs]\nx = "f32[lane={LANES}]"\n'
GAIN = '[stages.gain]\nfrom = "x"\ngains = "gains"\n'


def start(bed):
    cluster = bed.start(6, memory="512MiB", disk="512MiB")
    (bed.folder / "host.toml").write_text(INPUT + "[tables]\ngains = 1.0\n" + GAIN + '[outputs]\nout = "gain"\n')
    cluster.submit(retune.Program.load(bed.folder / "host.toml"), lead=1)
    bed.keep_feeding(np.ones((FRAME, LANES), np.float32), times_a_second=10)
    reader = Reader(cluster)
    require(eventually(lambda: reader.tokens >= 10 * FRAME, 15), "output to flow")
    return cluster, reader


def output_passes_an_update(bed, reader):
    at = bed.cluster.set_table("gains", np.full(LANES, 2.0))
    has_passed = eventually(lambda: reader.tokens > at + 50 * FRAME, 25)
    assert has_passed, f"`set` took effect at {at}, and output stands at {reader.tokens}: {bed.waiting_for()}"


def add_a_guest_too_late(bed, *, taps):
    """The guest has a table of `taps` * 256 bytes. It is refused, so `retune add` ends in mid-upload."""
    np.save(bed.folder / "weights.npy", noise(taps, LANES))
    (bed.folder / "guest.toml").write_text(
        INPUT + '[tables]\nweights = "weights.npy"\n'
        f'[stages.stack]\nfrom = "x"\naxis = "time={taps}"\n'
        '[stages.gain]\nfrom = "stack"\ngains = "weights"\n[outputs]\nout = "gain"\n'
    )
    refusal = bed.run("add", bed.folder / "guest.toml", "--at", "0")
    require("too late" in refusal.stderr, f"the guest to be refused, and not {refusal}")


@pytest.mark.open_bug("C3")
def test_an_update_takes_effect_after_a_guest_with_a_large_table_was_refused(bed):
    """`retune add` of a guest with a table of 32 MiB is refused. Then a small table of the host is set."""
    _, reader = start(bed)
    add_a_guest_too_late(bed, taps=131072)
    output_passes_an_update(bed, reader)


def test_control_an_update_takes_effect_after_a_guest_with_a_small_table_was_refused(bed):
    _, reader = start(bed)
    add_a_guest_too_late(bed, taps=1024)
    output_passes_an_update(bed, reader)
