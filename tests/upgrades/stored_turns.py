"""Stores a run in which a slice has passed from one supplier to another, and all suppliers were then killed.

Run it as `stored_run.py`, with that release's Python package first on the path.
"""

import json
import multiprocessing
import time

import numpy as np
from array_site import PATIENCE, wait_for
from stored_run import make_both

import retune

FRAME, LANES, FRAMES_A_SECOND, FRAMES = 16, 6, 20, 600
SAMPLES = np.random.default_rng(1).integers(1, 4, (FRAME * FRAMES, LANES), np.uint8)
PROGRAM = f"""frame = {FRAME}
inputs.x = "u8[lane={LANES}]"
stages.same = {{ kind = "copy", from = "x" }}
outputs.out = "same"
"""
READER = "read out --to out/out.npy"


def supply(file, index, began):
    """The last of four starts idle. Samples come by the clock, and late on the first, unless `began` is `None`."""

    def samples(part, position):
        if began is None:
            return SAMPLES[position:][: 64 * FRAME, part["lane"]] if position < len(SAMPLES) else None
        due = began + (position // FRAME + 1) / FRAMES_A_SECOND
        time.sleep(max(due - time.monotonic(), 2 / FRAMES_A_SECOND * (index == 0 and position > 40 * FRAME)))
        return SAMPLES[position:][:FRAME, part["lane"]]

    first = [{"lane": range(2 * index, 2 * index + 2)}] * (index < 3)
    retune.Cluster(file).supply("x", samples, first=first, host=f"supplier{index}")


def start_suppliers(site, began):
    file, context = site.folder / site.cluster_file, multiprocessing.get_context("fork")
    suppliers = [context.Process(target=supply, args=(file, it, began), daemon=True) for it in range(4)]
    for supplier in suppliers:
        supplier.start()
    return suppliers


def first_half(site, options):
    (site.folder / "program.toml").write_text(PROGRAM)
    (site.folder / "out").mkdir()
    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune("submit program.toml --no-tune")
    reader, suppliers = site.start(READER), start_suppliers(site, time.monotonic())
    wait_for("a slice to move", lambda: site.mark("moved_slices") > 0)
    reader.kill()
    moved = site.mark("ingested")
    wait_for("input from its new supplier", lambda: site.mark("ingested") > moved + 40 * FRAME)
    (site.folder / "status.json").write_text(json.dumps(site.status()["run"], indent=1))
    for supplier in suppliers:
        supplier.kill()
    assert site.mark("ingested") < len(SAMPLES) // 2


def second_half(site):
    reader, suppliers = site.start(READER), start_suppliers(site, None)
    site.finish(reader)
    for supplier in suppliers:
        supplier.join(PATIENCE)
        assert supplier.exitcode == 0


if __name__ == "__main__":
    make_both("turns", first_half, second_half)
