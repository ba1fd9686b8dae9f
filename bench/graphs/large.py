"""Runs a program of many stages on a local cluster, through a switch and the loss of a node.

Meanwhile another client asks for the status without pause, and the slowest answer of each phase is printed.
usage: python bench/graphs/large.py [STAGES] [LAYOUT]
"""

import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import retune


def program_text(count):
    """Every stage has a constant of its own, so the text does not compress unusually well."""
    lines = ["inputs.s0 = 'f32[channel=16]'", f"outputs.y = 's{count}'", "[stages]"]
    for at, gain in enumerate(np.random.default_rng().uniform(0.99, 1.01, count), 1):
        kind = f"'smooth', weight = {gain - 0.02}" if at % 10 == 0 else f"'scale', by = {gain}"
        lines.append(f"s{at} = {{ kind = {kind}, from = 's{at - 1}' }}")
    return "\n".join(lines)


@contextmanager
def phase(name, watcher):
    waits, is_over = [], threading.Event()

    def ask():
        while not is_over.wait(0.01):
            asked = time.monotonic()
            watcher.status()
            waits.append(time.monotonic() - asked)

    thread, start = threading.Thread(target=ask), time.monotonic()
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()
    print(f"{name:12}{time.monotonic() - start:7.2f} s, slowest status {1e3 * max(waits, default=0):5.0f} ms")


def main(count="10000", layout=None):
    x = np.random.default_rng().normal(size=(3 * 8192, 16)).astype(np.float32)
    with tempfile.TemporaryDirectory() as folder, retune.LocalCluster(4, cores=1, disk="1GiB") as cluster:
        path, watcher = Path(folder) / "large.toml", retune.Cluster(cluster.file)
        path.write_text(program_text(int(count)))
        program, parts = retune.Program.load(path), np.split(x, 3)
        print(f"{count} stages in {path.stat().st_size >> 10} KiB")
        with phase("submit", watcher):
            cluster.submit(program, layout=layout)
            cluster.feed("s0", parts[0])
        with phase("switch", watcher):
            cluster.switch(layout=layout)
            cluster.feed("s0", parts[1])
        with phase("lose a node", watcher):
            epoch = cluster.status()["epoch"]
            cluster.kill("node0")
            while cluster.status()["epoch"] == epoch:
                time.sleep(0.05)
        with phase("finish", watcher):
            cluster.feed("s0", parts[2], close=True)
            y = cluster.read("y").all()
        print("down:", [node["name"] for node in cluster.status()["nodes"] if node["state"] != "up"])
        assert y.tobytes() == program.run(s0=x)["y"].tobytes()


if __name__ == "__main__":
    main(*sys.argv[1:])
