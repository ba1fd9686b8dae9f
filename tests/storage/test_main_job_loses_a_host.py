"""The standard chain, on three hosts with credentials and fed beyond capacity, loses a host with its disks and its source."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from durability_kit import kill, start
from testbed import Reader, eventually, require

import retune

CHAIN = Path(__file__).parents[2] / "programs/kestrel.toml"
SOURCE = """
import sys, threading, time, numpy as np, retune
source = retune.Cluster(sys.argv[1]).source("antennas")
threading.Thread(target=source.send, args=[np.load(sys.argv[2])]).start()
while True:
    print(source.acknowledged, flush=True)
    time.sleep(0.002)
"""


@pytest.mark.parametrize(("host", "share"), [(0, 0.2), (1, 0.45), (2, 0.7)])
def test_every_acknowledged_output_is_exact(bed, host, share):
    chain = retune.Program.load(CHAIN, antennas=32, channels=256, beams=256, integrate=16)
    samples = np.random.default_rng(host).integers(-40, 40, (1 << 21, 32, 2), np.int8)
    np.save(bed.folder / "samples.npy", samples)
    expected = chain.reference(antennas=samples)["beams"]
    cluster = start(bed, "aabbcc", disk="64MiB", credentials=True)
    cluster.submit(chain)
    reader = Reader(retune.Cluster(bed.folder / "read.toml"), "beams", expected)

    command = [sys.executable, "-c", SOURCE, bed.folder / "feed.toml", bed.folder / "samples.npy"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as source:
        bed.processes["source"] = source
        acknowledged = next(count for count in map(int, source.stdout) if count >= share * len(samples))
        source.kill()
        delivered = reader.tokens
        kill(bed, f"n{2 * host}", f"n{2 * host + 1}", wipe=True)
        acknowledged = max([acknowledged, *map(int, source.stdout)])
    (bed.folder / "samples.npy").unlink()

    due = (acknowledged // 256 - 7) // 16
    require(delivered < due, "the output to be behind the input")
    successor = retune.Cluster(bed.folder / "feed.toml").source("antennas")
    assert successor.position >= acknowledged
    assert eventually(lambda: reader.tokens >= due, 180), (reader.call.error, bed.waiting_for())
    assert reader.is_exact
