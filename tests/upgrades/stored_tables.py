"""Stores a run with scans that have inherited gains, been given some, or are still queued. Run it as `stored_run.py`.

The input is all ones, so an output shows the gains that it was made with.
"""

import numpy as np
from array_site import wait_for
from stored_run import make_both

STEP, FAR = 4096, 1 << 20
"""The queued scans begin so far off that no horizon reaches them before they are fed."""
PROGRAM = """frame = 1024
inputs.x = "f32[lane=1]"
tables.gains = 1.0
stages.y = { from = "x", kind = "gain", gains = "gains" }
outputs.out = "y"
"""
GAINS = {
    "out": {0: 1, STEP: 2},
    "running.out": {2 * STEP: 2, 3 * STEP: 3, FAR - STEP: 4},
    "queued.out": {FAR: 4, FAR + STEP: 5},
    "given.out": {FAR + 2 * STEP: 7},
    "follower.out": {FAR + 3 * STEP: 1},
    "new.out": {FAR + 4 * STEP: 1, FAR + 5 * STEP: 8},
}
"""In the order of the scans: each gain, by the position from which it acts. Only gains that were set live carry over."""
FED, END = 3 * STEP + 1024, FAR + 6 * STEP


def set_gains(site, table, value, at):
    site.save("gains.npy", np.float32([value]))
    site.retune(f"set {table}=gains.npy --at {at}")


def replace(site, name, options=""):
    site.retune(f"replace program.toml --name {name} --at {min(GAINS[f'{name}.out'])} {options}")


def feed(site, count, options):
    site.save("x.npy", np.ones((count, 1), np.float32))
    site.retune(f"feed x --from x.npy --again {options}")
    (site.folder / "x.npy").unlink()


def read(site, output):
    return site.start(f"read {output} --to out/{output}.npy")


def first_half(site, options):
    (site.folder / "program.toml").write_text(PROGRAM)
    (site.folder / "out").mkdir()
    site.save("seven.npy", np.float32([7]))
    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune("submit program.toml --lead 0.2")
    set_gains(site, "gains", 2, STEP)
    replace(site, "running")
    set_gains(site, "running.gains", 3, 3 * STEP)
    replace(site, "queued")
    set_gains(site, "queued.gains", 5, FAR + STEP)
    replace(site, "given", "-D gains=seven.npy")
    replace(site, "follower")
    first, second = read(site, "out"), read(site, "running.out")
    feed(site, FED - STEP, "--rate 16kB/s")
    wait_for("a part of the second scan", lambda: site.mark("floor") > 2 * STEP)
    site.finish(first)
    second.kill()
    feed(site, STEP, "--rate 16kB/s")
    # The records of etcd are copied before the nodes stop, so the horizon must not move any more.
    site.await_rest()


def second_half(site):
    """Sets gains that a queued scan must inherit, and queues one more scan."""
    set_gains(site, "running.gains", 4, FAR - STEP)
    replace(site, "new")
    set_gains(site, "new.gains", 8, FAR + 5 * STEP)
    readers = [read(site, it) for it in list(GAINS)[1:]]
    feed(site, END - FED, "--close")
    for reader in readers:
        site.finish(reader)


if __name__ == "__main__":
    make_both("tables", first_half, second_half)
