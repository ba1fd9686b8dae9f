"""Stores runs that have lost both copies of some input, each cut off at another stage of that loss.

    RETUNE=its/retune PYTHONPATH=tests/kit python3 tests/upgrades/stored_losses.py NAME CASE

The archives have the two folders that `stored_run.py` describes.
"""

import json
import os
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

import numpy as np
from array_site import wait_for
from stored_run import make

FRAME, LANES, PART = 64, 4, 12 * 64
SAMPLES = np.random.default_rng(1).integers(1, 2**32, (4 * PART, LANES), np.uint32)
"""They are fed in four parts. The first is read at once, and some frames of the second are lost."""
PROGRAM = f"""frame = {FRAME}
inputs.x = "u32[lane={LANES}]"
stages.same = {{ kind = "copy", from = "x" }}
stages.total = {{ kind = "accumulate", from = "x", overflow = "wrap" }}
outputs = {{ copies = "same", sums = "total" }}
"""
READERS = [f"read {it} --to out/{it}.npy" for it in ("copies", "sums")]
CASES = ["missing", "written_off", "expelled", "passed"]
"""Each goes one step further than the one before. In the first and the last, the lost nodes have been replaced."""


def read_until(site, end):
    readers = [site.start(line) for line in READERS]
    wait_for("the output", lambda: all(it["confirmed"] >= end for it in site.mark("subscriptions")))
    for reader in readers:
        reader.kill()


def first_half(case, site, options):
    (site.folder / "program.toml").write_text(PROGRAM)
    (site.folder / "out").mkdir()
    for part, samples in enumerate(np.split(SAMPLES, 4)):
        site.save(f"x{part}.npy", samples)
    site.up(f"--nodes 5 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune("submit program.toml --no-tune")
    site.retune("feed x --from x0.npy")
    read_until(site, PART)
    site.retune("feed x --from x1.npy")
    wait_for("two copies of all", lambda: site.status()["single_copies"] == 0)

    frame = SAMPLES[PART + 5 * FRAME :][:FRAME].tobytes()
    lost = [it.parent for it in site.folder.glob("cluster/node*/blocks") if frame in it.read_bytes()]
    for pid in site.pids(*(it.name for it in lost)):
        os.kill(pid, signal.SIGKILL)
    wait_for("input to be missing", lambda: site.mark("missing"))
    if case in ("missing", "passed"):
        for folder in lost:
            shutil.rmtree(folder)
        site.up()
        wait_for("input to be missing still", lambda: site.mark("missing"))
    if case != "missing":
        site.retune("give-up")
    if case in ("expelled", "passed"):
        site.retune("feed x --from x2.npy")
    if case == "passed":
        read_until(site, 3 * PART)
    (site.folder / "status.json").write_text(json.dumps(site.status(), indent=1))


def start_again(site):
    """Starts the lost nodes too. Release 572a65b0 keeps expelled ones out, and its `up` waits for them."""

    def is_up():
        status = site.start("status --json").communicate()[0]
        return status and sum(it["state"] == "up" for it in json.loads(status)["nodes"]) >= 3

    site.start("up --dir cluster")
    wait_for("the cluster", is_up)


def second_half(case, site):
    if case == "missing":
        wait_for("input to be missing", lambda: site.mark("missing"))
        site.retune("give-up")
    readers = [site.start(line) for line in READERS]
    if case in ("missing", "written_off"):
        site.retune("feed x --from x2.npy")
    site.retune("feed x --from x3.npy --close")
    return [site.finish(reader) for reader in readers]


if __name__ == "__main__":
    name, case = sys.argv[1:]
    with tempfile.TemporaryDirectory() as scratch:
        archive = Path(__file__).parent / f"losses/{name}-{case}.tar.xz"
        halves = partial(first_half, case), partial(second_half, case)
        make(archive, "", Path(scratch), *halves, start_again)
