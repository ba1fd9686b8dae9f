"""Upgrades a loaded cluster with one stop, and says for how long output stood still.

    PYTHONPATH=tests/kit RETUNE=new/retune python3 checks/upgrade/one_stop.py old/retune

It fails unless the output equals the sequential reference's. With `--careless`, new controllers are started beside the
old cluster first, and one of them takes over while the old nodes and clients still run.
"""

import argparse
import itertools
import os
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

import array_site
import numpy as np
from array_site import ROOT, Site, wait_for

PROGRAM = f"{ROOT}/programs/kestrel.toml -D antennas=32 -D channels=256 -D beams=8 -D integrate=16"
SAMPLE_BYTES, SLICES = 64, ["0..16", "16..32"]
HELD_SECONDS, SECONDS = 20, 40
NEW = array_site.RETUNE


def start_clients(site: Site, megabytes: int) -> None:
    site.start("read beams --to beams.npy")
    for part in SLICES:
        rate = f"--rate {megabytes / len(SLICES)}MB/s"
        site.start(f"feed antennas --slice antenna={part} --from {part}.npy {rate} --close")


def note_growth(path: Path, times: list[float]) -> None:
    size = 0
    while path.parent.exists():
        if path.exists() and size < (size := path.stat().st_size):
            times.append(time.monotonic())
        time.sleep(0.01)


def take_over_carelessly(site: Site) -> None:
    """Follows the steps of a rolling upgrade, as far as the controllers."""
    status = site.status()
    for process in status["processes"]:
        if process["role"] == "controller" and process["pid"] != status["controller_pid"]:
            os.kill(process["pid"], signal.SIGKILL)
    array_site.RETUNE = NEW
    logs = list(site.folder.glob("cluster/logs/controller*"))

    def count(words: str) -> int:
        return sum(words in log.read_text() for log in logs)

    def start_controllers(what: str, has_happened: Callable[[], object]) -> None:
        """`up` would wait for a minute, since the old nodes never join."""
        time.sleep(1)
        up = site.start("up --dir cluster")
        wait_for(what, has_happened)
        up.kill()

    start_controllers("the new controllers to refuse", lambda: count("an earlier release is leading") == 2)
    os.kill(status["controller_pid"], signal.SIGKILL)
    start_controllers("a new leader", lambda: count("raising the cluster version"))
    time.sleep(10)
    assert "version 1.32" in (site.folder / "cluster/logs/node0.log").read_text()


def upgrade(site: Site, options: argparse.Namespace) -> None:
    samples = options.megabytes * 10**6 * SECONDS // SAMPLE_BYTES
    sky = np.random.default_rng().integers(-60, 60, (samples, 32, 2), np.int8)
    site.save("sky.npy", sky)
    for part, piece in zip(SLICES, np.split(sky, len(SLICES), axis=1), strict=True):
        site.save(f"{part}.npy", piece)

    array_site.RETUNE = options.old.absolute()
    site.up(f"--nodes 4 --cores 1 --memory 1GB --disk 1GB {'' if options.embedded else '--etcd'}")
    site.retune(f"submit {PROGRAM} --keep {HELD_SECONDS}")
    growth: list[float] = []
    threading.Thread(target=note_growth, args=(site.folder / "beams.npy", growth), daemon=True).start()
    start_clients(site, options.megabytes)
    clients = site.children[-3:]
    time.sleep(HELD_SECONDS)
    if options.careless:
        take_over_carelessly(site)

    times = [time.monotonic()]
    for client in clients:
        client.terminate()
    for client in clients:
        client.wait()
    site.retune("down --dir cluster")
    times.append(time.monotonic())
    array_site.RETUNE = NEW
    site.up()
    times.append(time.monotonic())
    start_clients(site, options.megabytes)
    for client in site.children[-3:]:
        site.finish(client)

    site.retune(f"reference {PROGRAM} --input antennas=sky.npy --output beams=true.npy")
    assert site.load("beams.npy").tobytes() == site.load("true.npy").tobytes()
    stopping, starting = np.diff(times)
    stall = max(later - earlier for earlier, later in itertools.pairwise(growth))
    print(f"exact; no output for {stall:.1f} s, with {stopping:.1f} s to stop and {starting:.1f} s to start")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the earlier release's command")
    parser.add_argument("--megabytes", type=int, default=25, help="of input a second")
    store = parser.add_mutually_exclusive_group()
    store.add_argument("--embedded", action="store_true", help="use one controller, and no etcd")
    store.add_argument("--careless", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="retune-") as folder:
        site = Site(Path(folder))
        try:
            upgrade(site, options)
        finally:
            site.close()


if __name__ == "__main__":
    main()
