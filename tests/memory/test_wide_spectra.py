"""A frame of 16,384 channels has only four spectra. Kernels that are laid out for sixteen must not take the memory for them."""

import re
from pathlib import Path

from operating_kit import NEW, PROJECT, Plant

MEMORY_MIB = 256


def test_a_run_that_an_earlier_release_accepted_still_fits_the_same_memory(tmp_path):
    with Plant(tmp_path, NEW) as plant:
        plant.start(4, memory=f"{MEMORY_MIB}MiB", disk="1GiB")
        plant.write("p.toml", (PROJECT / "programs/kestrel.toml").read_text())
        plant.run("submit p.toml -D antennas=128 -D channels=16384 -D beams=1 -D integrate=1")
        plant.spawn("read", "read beams --to out.npy")
        plant.run("feed antennas --sky 1 --until 1000000 --close")
        assert plant.ends("read", 120) == 0, plant.run("status")
        texts = [Path(f"/proc/{plant.processes[name].pid}/status").read_text() for name in plant.options]
        peaks = [int(re.search(r"VmHWM:\s*(\d+)", text)[1]) // 1024 for text in texts]
        assert max(peaks) <= MEMORY_MIB, f"the nodes took {peaks} MiB"
