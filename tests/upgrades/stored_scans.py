"""Stores a run of many scans, of which the last has failed. Run it as `stored_run.py`.

Every scan has a frequency of its own, so a dump's header shows which was the main program.
"""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from array_site import wait_for
from stored_run import make_both

FRAME, SCANS = 256, 12
SCAN = 4 * FRAME
FAULT, FED, SAMPLES = SCANS * SCAN + 2 * FRAME + 7, (SCANS + 2) * SCAN, (SCANS + 4) * SCAN
PROGRAM = """frame = 256
parameters = { sample_rate = 1e6, frequency = 1400e6, start = "2024-03-01T12:00:00Z" }
inputs.x = { token = "ci8[antenna=1]" }
stages.y = { from = "x", kind = "%s.py:first" }
outputs.out = "y"
"""
STAGE = """from retune.language import *
@stage
def first(x: Read(ci8["antenna"]), y: Write(ci8)):
    assert x[0, 0].real != %d
    y[0] = x[0, 0]
"""


def first_half(site, options):
    for name, poison in ("sound", 99), ("fragile", 77):
        (site.folder / f"{name}.toml").write_text(PROGRAM % name)
        (site.folder / f"{name}.py").write_text(STAGE % poison)
    samples = np.random.default_rng(1).integers(-20, 20, (SAMPLES, 1, 2), np.int8)
    samples[FAULT] = 77
    site.save("x.npy", samples)
    for name, part in zip(("first", "second"), np.split(samples, [FED]), strict=True):
        site.save(f"{name}.npy", part)
    (site.folder / "out").mkdir()

    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune("submit sound.toml --keep 3600")
    outputs = ["out", *(f"scan{scan}.out" for scan in range(1, SCANS + 1))]
    for scan in range(1, SCANS + 1):
        program = "fragile" if scan == SCANS else "sound"
        guest = f"{program}.toml --name scan{scan} -D frequency={1400 + scan}e6"
        if scan % 2 == 0:
            site.retune(f"replace {guest} --at {scan * SCAN}")
        else:
            site.retune(f"add {guest} --at {scan * SCAN - FRAME}")
            site.retune(f"remove {outputs[scan - 1]} --at {scan * SCAN}")
    site.retune(f"add sound.toml --name monitor -D frequency=1500e6 --at {SCANS * SCAN + FRAME}")
    site.retune("feed x --from first.npy")
    for output in outputs:
        (site.refusal if output == outputs[-1] else site.retune)(f"read {output} --to out/{output}.npy")
    wait_for("the fault to be recorded", lambda: "kept for" in str(site.status()["waiting_for"]))
    wait_for("a scan to be forgotten", lambda: "scan2.out" not in site.retune("status --json"))
    (site.folder / "status.json").write_text(json.dumps(site.status()["run"], indent=1))


def note_frequencies(site, name, end):
    """Saves the frequency of a dump from the start of each frame, or 0 if the run has forgotten it."""

    def frequency(position):
        dump = site.start(f"dump --from {position} --to {position + 2} -o dump{position}.dada --force")
        if "has forgotten" in dump.communicate()[1]:
            return 0.0
        assert dump.returncode == 0
        return float(re.search(rb"\nFREQ +(\S+)", (site.folder / f"dump{position}.dada").read_bytes())[1])

    with ThreadPoolExecutor(16) as pool:
        site.save(f"out/{name}.npy", list(pool.map(frequency, range(0, end, FRAME))))


def second_half(site):
    """Mends the failed scan, and begins another."""
    note_frequencies(site, "frequencies-before-the-mend", FED)
    assert "--discard-unread" in site.refusal(f"replace sound.toml --name early --at {FED + SCAN}")
    site.retune(f"add sound.toml --name mend -D frequency=1600e6 --at {FAULT}")
    site.retune(f"replace sound.toml --name last -D frequency=1700e6 --at {FED + SCAN}")
    site.retune("feed x --from second.npy")
    note_frequencies(site, "frequencies", SAMPLES)
    site.retune("feed x --close")
    for guest in "monitor", "mend", "last":
        site.retune(f"read {guest}.out --to out/{guest}.out.npy")


if __name__ == "__main__":
    make_both("scans", first_half, second_half)
