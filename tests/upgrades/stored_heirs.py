"""Stores runs whose main programs and kept input a release up to c374c22e worked out for itself.

    RETUNE=its/retune PYTHONPATH=tests:tests/kit python3 tests/upgrades/stored_heirs.py NAME CASE

`before` is everything that was on disk when the run was cut off. Its `seen.json` is what that release said of the run.
"""

import json
import re
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import numpy as np
from array_site import Site, wait_for
from files_kit import read_dada
from scan_kit import write_programs

LENGTH = 10240
SCANS = [f"replace coarse.toml --name s{it} -D frequency={800 + it}e6 --at {256 * it}" for it in range(1, 13)]
# The commands after `submit`, the sample at which every fragile stage fails, and the commands after that.
CASES = {
    "a_monitor_stands_in": (
        [
            "replace fragile.toml --name scan -D frequency=800e6 --at 256",
            "add sound.toml --name monitor -D frequency=5e6 --at 512",
        ],
        2000,
        [],
    ),
    "a_side_guest_keeps_input": (
        [
            "add fragile.toml --name side --at 0",
            "add sound.toml --name scan -D frequency=800e6 --at 7680",
            "remove out --at 8192",
        ],
        2000,
        [],
    ),
    "one_output_is_mended": (
        ["replace two.toml --name scan -D frequency=800e6 --at 256"],
        2000,
        ["add sound.toml --name mend -D frequency=900e6 --at 2000 --force"],
    ),
    "scans_are_forgotten": (
        [
            *SCANS,
            "add fragile.toml --name scan -D frequency=700e6 --at 4099",
            "remove s12 --at 4099",
            "add sound.toml --name monitor -D frequency=5e6 --best-effort --at 4099",
        ],
        6000,
        ["add sound.toml --name mend -D frequency=900e6 --at 6000 --force"],
    ),
}


def feed(site, name, count, poisoned):
    tokens = np.ones((count, 1, 2), np.int8)
    tokens[poisoned] = 77
    site.save(f"{name}.npy", tokens)
    site.retune(f"feed x --from {name}.npy")


def megahertz(site, position):
    """`None` if the dump is refused because the run has forgotten that scan."""
    dump = site.start(f"dump --from {position} --to {position + 1} -o x.dada --force")
    errors = dump.communicate()[1]
    assert dump.returncode == 0 or "forgotten" in errors, errors
    return None if dump.returncode else float(read_dada(site.folder / "x.dada")[0]["FREQ"])


def kept_from(site):
    kept = re.search(r"--at (\d+)", str(site.status()["waiting_for"]))
    return kept and int(kept[1])


def seen(site):
    positions = [0, 255, 256, 600, 1999, 2000, 3000, 4098, 4099, 5999, 6000, 7680, 8191, 8192, LENGTH - 1]
    return dict(megahertz=[megahertz(site, it) for it in positions], kept_from=kept_from(site))


def read_all(site):
    for output in site.mark("outputs"):
        site.start(
            f"read {output['name']} --to {output['name']}.npy" + " --best-effort" * is_watched(site, output)
        )


def is_watched(site, output):
    return any(it["output"] == output["name"] and it["best_effort"] for it in site.mark("subscriptions"))


def first_half(site, case):
    commands, fault, later = CASES[case]
    write_programs(site.folder)
    site.up("--nodes 2 --cores 1 --memory 512MiB --disk 32MiB")
    for line in ["submit coarse.toml --keep 100000", *commands]:
        site.retune(line)
    read_all(site)
    feed(site, "first", 8192, fault)
    for line in later:
        wait_for("input to be kept", lambda: kept_from(site))
        site.retune(line)
        site.start("read mend.out --to mend.out.npy")
    if case == "scans_are_forgotten":
        # A run forgets scans only as the stream moves on to a plan without them.
        wait_for(
            "the scans to leave",
            lambda: site.mark("floor") == 8192 and "s12" not in site.mark("plans")[-1]["summary"],
        )
    feed(site, "second", LENGTH - 8192, slice(0))
    wait_for("the floor to stop", lambda: site.mark("floor") in (LENGTH, kept_from(site)))
    if case == "scans_are_forgotten":
        wait_for("scans to be forgotten", lambda: "s1.out" not in site.retune("status"))
    time.sleep(6)


def make(archive, folder, case):
    site = Site(folder / "run")
    site.folder.mkdir()
    try:
        first_half(site, case)
        (site.folder / "seen.json").write_text(json.dumps(seen(site)))
        site.retune("down --dir cluster")
        shutil.copytree(
            site.folder, folder / "before", ignore=shutil.ignore_patterns("logs", "*out.npy*", "x.dada")
        )
    finally:
        site.close()
    with tarfile.open(archive, "x:xz", preset=9) as tar:
        tar.add(folder / "before", "before")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Path(__file__).parent / f"heirs/{sys.argv[1]}-{sys.argv[2]}.tar.xz", Path(scratch), sys.argv[2])
