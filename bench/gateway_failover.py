"""How long output stops when the active one of two gateways is killed or paused, and whether any heap is lost.

RETUNE=target/release/retune python3 bench/gateway_failover.py [ROUNDS]
"""

import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/kit"))
from array_site import Site  # noqa: E402
from digitisers import Array, Gateway  # noqa: E402
from gateway import note_arrivals  # noqa: E402

OPTIONS, GROUP = "--interface 127.0.0.1 --close", "239.255.71.50"


def main(rounds=4):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        site, times = Site(Path(folder)), []
        try:
            site.submit("live", sample_rate=500_000)
            active = Gateway(site, OPTIONS, host=GROUP)
            flags, beams = site.start("read real --to real.npy"), site.start("read beams --to -")
            reader = threading.Thread(target=note_arrivals, args=(beams.stdout, times), daemon=True)
            reader.start()
            array = Array(active.address, rate=500_000)
            for fault in [signal.SIGKILL, signal.SIGSTOP] * rounds:
                standby = Gateway(site, OPTIONS, active.port, GROUP)
                time.sleep(2)
                began = time.monotonic()
                active.process.send_signal(fault)
                standby.await_role("active")
                took = time.monotonic() - began
                time.sleep(2)
                active.process.kill()
                gap = np.diff([moment for moment in times if moment > began - 0.5] + [time.monotonic()]).max()
                print(f"{fault.name}: active after {took:.2f} s; longest gap in output {gap:.2f} s")
                active = standby
            array.stop()
            site.finish(flags)
            reader.join()
            print(f"missing: {1 - site.load('real.npy').mean(dtype=float):.4%}")
        finally:
            site.close()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
