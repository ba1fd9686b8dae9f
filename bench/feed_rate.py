"""How fast Python feeds a cluster, beside the Rust client. They take turns, with new data, which is checked.

    pip install . && cargo build --release -p retune-client --example feed_rate && python bench/feed_rate.py

The nodes keep their data in memory and compute almost nothing, so that the client counts for all it can.
"""

import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import retune

YARDSTICK = Path(__file__).parents[1] / "target/release/examples/feed_rate"
ROUNDS, SAMPLES, EVERY = 7, 1 << 20, 1000


FEEDERS = {
    "Rust": [YARDSTICK],
    "Python, one array": [sys.executable, __file__, "1"],
    "Python, 1 MiB arrays": [sys.executable, __file__, "1024"],
}


def feed(pieces, cluster_file, file):
    """The same as the yardstick. Each is a fresh process that loads the file, so that they meet the same memory."""
    samples = np.fromfile(file, np.int8).reshape(-1, 512, 2)
    source, start = retune.Cluster(cluster_file).source("x"), time.perf_counter()
    for piece in np.array_split(samples, int(pieces)):
        source.send(piece)
    source.flush()
    print(time.perf_counter() - start)
    source.close()


def one_round(cluster):
    samples = np.random.default_rng().integers(1 << 63, size=SAMPLES * 128).view(np.int8).reshape(-1, 512, 2)
    samples.tofile(file := cluster.directory / "samples")
    return {name: rate(cluster, feeder, samples, file) for name, feeder in FEEDERS.items()}


def rate(cluster, feeder, samples, file):
    program = retune.Program(frame=8192)
    program.output("y", program.stage("decimate", program.input("x", "ci8[antenna=512]"), by=EVERY))
    cluster.submit(program, tune=False)
    seconds = float(subprocess.check_output([*feeder, cluster.file, file]))
    assert np.array_equal(cluster.read("y").all(), samples[: SAMPLES - EVERY + 1 : EVERY])
    cluster.stop()
    return samples.nbytes / seconds / 1e6


def compare():
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as folder,
        retune.LocalCluster(4, folder, cores=1, memory="2GiB", disk="3GiB") as cluster,
    ):
        # In the first, the nodes' files come into being.
        _, *rounds = [one_round(cluster) for _ in range(1 + ROUNDS)]
    for name in FEEDERS:
        rates = [each[name] for each in rounds]
        share = statistics.median(rates) / statistics.median(each["Rust"] for each in rounds)
        print(f"{name:22}{share:5.0%} of Rust; MB/s:", *map(round, rates))


feed(*sys.argv[1:]) if sys.argv[1:] else compare()
