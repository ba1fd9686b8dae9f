"""The fills of samples and flags go at their own pace, and a close must end them together."""

import time

import pytest
from files_kit import Shell, copying, flags, vdif_frames, voltages


@pytest.mark.parametrize("seconds", [1, 1.5, 2, 2.5])
def test_flags_end_with_their_samples(bed, seconds):
    shell = Shell.of_cluster(bed, 3)
    copying(bed.folder, dict(a="i8[antenna=2]", arrived=flags(2)), "sample_rate=64000")
    shell.write("a.vdif", vdif_frames(voltages(640_000, 2), frames=1000).values())
    shell.does("submit p.toml")
    good, bad = (
        shell.start(f"feed a --from a.vdif --slice antenna={n}..{n + 1} --rate 64kB/s --close")
        for n in (0, 1)
    )
    time.sleep(2)
    bad.kill()
    shell.does("fill a arrived --slice antenna=1..2")
    time.sleep(seconds)
    shell.does("feed a --slice antenna=1..2 --close")
    good.wait(30)
    assert len(shell.output("out_arrived")) * 64 == len(shell.output("out_a"))
