"""How fast Python feeds a cluster, beside the Rust client. They take turns, with new data, which is checked.

    pip install . && cargo build --release -p retune-client --example feed_rate && python bench/feed_rate.py

The nodes keep their data in memory and compute almost nothing, so that the client counts for all it can.
"""

import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import retune

YARDSTICK = Path(__file__).parents[1] / "target/release/examples/feed_rate"
ROUNDS, SAMPLES, EVERY = 7, 1 << 20, 1000


def by_python(cluster, samples, pieces):
    source, start = cluster.source("x"), time.perf_counter()
    for piece in np.array_split(samples, pieces):
        source.send(piece)
    source.flush()
    seconds = time.perf_counter() - start
    source.close()
    return seconds


def by_rust(cluster, samples):
    samples.tofile(file := cluster.directory / "samples")
    return float(subprocess.check_output([YARDSTICK, cluster.file, file]))


def rate(cluster, feed):
    program = retune.Program(frame=8192)
    program.output("y", program.stage("decimate", program.input("x", "ci8[antenna=512]"), by=EVERY))
    samples = np.random.default_rng().integers(1 << 63, size=SAMPLES * 128).view(np.int8).reshape(-1, 512, 2)
    cluster.submit(program, tune=False)
    seconds = feed(cluster, samples)
    assert np.array_equal(cluster.read("y").all(), samples[: SAMPLES - EVERY + 1 : EVERY])
    cluster.stop()
    return samples.nbytes / seconds / 1e6


FEEDS = {
    "Rust": by_rust,
    "Python, one array": lambda cluster, samples: by_python(cluster, samples, 1),
    "Python, 1 MiB arrays": lambda cluster, samples: by_python(cluster, samples, 1024),
}

with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    with retune.LocalCluster(4, folder, cores=1, memory="2GiB", disk="3GiB") as cluster:
        rate(cluster, by_rust)  # The nodes' files come into being.
        rounds = [{name: rate(cluster, feed) for name, feed in FEEDS.items()} for _ in range(ROUNDS)]
for name in FEEDS:
    rates = [each[name] for each in rounds]
    share = statistics.median(rates) / statistics.median(each["Rust"] for each in rounds)
    print(f"{name:22}{share:5.0%} of Rust; MB/s:", *map(round, rates))
