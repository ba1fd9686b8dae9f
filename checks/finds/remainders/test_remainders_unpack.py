"""A file that is fed while a replacement with another `unpack` waits for a node."""

import signal
import time

import pytest
from files_kit import RATE, SAMPLES, Shell, vdif_frames, voltages
from testbed import Call

PROGRAM = f"""frame = {SAMPLES}
parameters.sample_rate = {RATE}
inputs.x = "u8[antenna=2]"
stages.unpack = {{ from = "x", bits = 2, bit_order = "little", coding = "%s" }}
outputs.y = "unpack"
"""


@pytest.mark.open_bug("A96", shows="both succeeded")
def test_a_waiting_replacement_and_a_feed_that_it_misreads_do_not_both_succeed(bed):
    shell, frames = Shell.of_cluster(bed, 3), vdif_frames(voltages(60 * SAMPLES, 1)).values()
    shell.write("x.vdif", (frame[:15] + bytes([1 << 2]) + frame[16:] for frame in frames))
    (bed.folder / "first.toml").write_text(PROGRAM % "odd")
    (bed.folder / "next.toml").write_text(PROGRAM % "signed")
    shell.does("submit first.toml")
    bed.signal(["n0"], signal.SIGSTOP)
    Call(lambda: (time.sleep(4), bed.signal(["n0"], signal.SIGCONT)))
    replace = shell.start(f"replace next.toml --at {30 * SAMPLES}")
    time.sleep(0.3)
    is_fed, _ = shell.tries("feed x --slice antenna=0 --from x.vdif")
    assert replace.wait(50) or not is_fed, "both succeeded"
