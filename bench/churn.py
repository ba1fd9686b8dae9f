"""Whether memory and open files level off under churn: switches, table updates, guests and restarts.

RETUNE=target/release/retune python3 bench/churn.py MINUTES > figures.jsonl

It prints a line of figures for each round, and at the end their peaks in each sixth of the time.
The members of etcd and the first four nodes are never restarted.
"""

import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).parents[1]
sys.path.insert(0, str(ROOT / "tests/kit"))
from array_site import ANTENNAS, CHANNELS, Site, wait_for  # noqa: E402

ROUND_SECONDS, PERIODS = 20, 6
GUEST = ROOT / "bench/beam-guest.toml"
LAYOUTS = ["dealt", "corner-turn"]


def processes(site: Site) -> dict[str, Path]:
    """The folders in /proc of the cluster's nodes, controllers and members of etcd."""
    found = {}
    for process in Path("/proc").glob("[0-9]*"):
        try:
            log = (process / "fd/2").readlink()
        except OSError:
            continue
        if log.parent == site.folder / "cluster/logs":
            found[log.stem] = process
    return found


def measure(site: Site) -> dict[str, float]:
    figures: dict[str, float] = {}
    for name, process in sorted(processes(site).items()):
        pages = int((process / "statm").read_text().split()[1])
        figures[f"{name} MiB"] = round(pages * os.sysconf("SC_PAGE_SIZE") / 2**20, 1)
        figures[f"{name} files"] = len(os.listdir(process / "fd"))
    return figures


def attempt(site: Site, command: str) -> bool:
    """On a busy machine, whatever needs a switch may be refused or called off."""
    process = site.start(command)
    process.communicate()
    return bool(process.returncode == 0)


def churn(site: Site, turn: int) -> None:
    wait_for("a guest to join", lambda: attempt(site, f"add {GUEST} --name guest{turn} --force"))
    reader = site.start(f"read guest{turn}.peaks --to guest{turn}.npy")
    for step, layout in enumerate(LAYOUTS):
        site.save("gains.npy", np.full((ANTENNAS, CHANNELS), 1 + 1j / (2 * turn + step + 1), np.complex64))
        site.retune("set gains=gains.npy")
        attempt(site, f"switch --layout {layout} --force")
    site.retune(f"remove guest{turn}")
    site.finish(reader)
    if turn % 10 == 9:
        os.kill(site.status()["controller_pid"], signal.SIGKILL)
    elif turn % 2:
        site.kill(f"node{4 + turn // 2 % 2}")
    time.sleep(1 + turn % 3 * 2)
    site.up()
    site.await_progress()


def summarize(rounds: list[dict[str, float]]) -> None:
    for name in rounds[0]:
        periods = np.array_split([figures.get(name, 0) for figures in rounds], min(PERIODS, len(rounds)))
        print(f"{name:<18}", *(f"{period.max():7.0f}" for period in periods), file=sys.stderr)


def main(minutes: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        site, began = Site(Path(folder).resolve()), time.monotonic()
        rounds: list[dict[str, float]] = []
        try:
            site.up("--etcd --nodes 6 --cores 1 --memory 256MiB --disk 128MiB")
            site.submit_to_running("search", "--lead 2", frame=8192)
            site.start("feed antennas --sky 1 --rate 1MB/s")
            for output in ["beams", "peaks"]:
                site.start(f"read {output} --slice beam=0..1 --to {output}.npy")
            wait_for("output", lambda: site.mark("floor") > 0)
            while time.monotonic() < began + 60 * minutes:
                churn(site, len(rounds))
                time.sleep(max(0, began + ROUND_SECONDS * (len(rounds) + 1) - time.monotonic()))
                progress = {"seconds": round(time.monotonic() - began), "epoch": site.status()["epoch"]}
                rounds.append(progress | measure(site))
                print(json.dumps(rounds[-1]), flush=True)
        finally:
            site.close()
    summarize(rounds)


if __name__ == "__main__":
    main(float(sys.argv[1]))
