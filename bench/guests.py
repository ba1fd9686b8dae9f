"""What a guest costs the standard chain at full size: the gaps in its output, and the nodes' processor time.

RETUNE=target/release/retune python3 bench/guests.py MB_PER_SECOND [NODES]
"""

import os
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).parents[1]
sys.path.insert(0, str(ROOT / "tests/kit"))
from array_site import Site, wait_for  # noqa: E402

FRAME_BYTES, OUTPUT_BYTES, SECONDS = 64 << 20, 1 << 20, 6
GUESTS = {"voltages": ROOT / "programs/bursts.toml", "beams": ROOT / "bench/beam-guest.toml"}
SIZES = {"voltages": "", "beams": "-D beams=256 -D channels=1024"}


def note_arrivals(pipe, times):
    while len(pipe.buffer.read(OUTPUT_BYTES)) == OUTPUT_BYTES:
        times.append(time.monotonic())


def processor_seconds(pids):
    ticks = (Path(f"/proc/{pid}/stat").read_text().split()[13:15] for pid in pids)
    return sum(int(count) for each in ticks for count in each) / os.sysconf("SC_CLK_TCK")


def main(megabytes, nodes=8):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        site, times, spacing = Site(Path(folder)), [], FRAME_BYTES / megabytes / 1e6

        def report(what, change=lambda: None):
            """The stall is from the change until it has settled, and the cost is for some seconds after that."""
            began, first = time.monotonic(), len(times) - 1
            change()
            took = time.monotonic() - began
            time.sleep(2)
            seconds, count = processor_seconds(pids), len(times)
            stall = np.diff(times[first:]).max() - spacing
            time.sleep(SECONDS)
            cost = (processor_seconds(pids) - seconds) / ((len(times) - count) * FRAME_BYTES / 1e9)
            print(
                f"{what:<28} took {took:4.1f} s; stall {1e3 * stall:4.0f} ms; {cost:.2f} core-s a GB",
                flush=True,
            )

        def add(name):
            start = int(site.retune(f"add {GUESTS[name]} {SIZES[name]} --name on_{name}").split()[4])
            site.start(f"read on_{name}.peaks --to {name}.npy")
            wait_for("the guest to begin", lambda: site.mark("ingested") > start)

        def remove(name):
            site.retune(f"remove on_{name}")
            wait_for(
                "a plan without it", lambda: all("on_" not in it["summary"] for it in site.mark("plans"))
            )

        try:
            site.up(f"--nodes {nodes} --cores 1 --memory 3GiB --disk 3GiB")
            site.retune(f"submit {ROOT}/programs/kestrel.toml --no-tune")
            pids = [node["pid"] for node in site.status()["nodes"]]
            reader = site.start("read beams --to -").stdout
            threading.Thread(target=note_arrivals, args=(reader, times), daemon=True).start()
            for first in range(0, 512, 128):
                site.start(
                    f"feed antennas --sky 1 --slice antenna={first}..{first + 128} --rate {megabytes // 4}MB/s"
                )
            wait_for("output", lambda: len(times) > 3 / spacing)
            report("alone")
            for name in GUESTS:
                report(f"a guest reads the {name}", lambda name=name: add(name))
                print("   ", site.mark("plans")[-1]["summary"])
                report("it is removed", lambda name=name: remove(name))
        finally:
            site.close()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
