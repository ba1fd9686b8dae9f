"""How fast one `feed`, and one Python source, send 512 antennas of Gaussian noise over encrypted links.

RETUNE=target/release/retune python3 bench/wide_source.py [GIB [NODES]]

The nodes keep their data in memory and compute almost nothing. They keep every 1,000th sample, and those are checked.
"""

import os
import resource
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np

import retune

RETUNE = os.environ["RETUNE"]
FRAME, EVERY, ROUNDS = 65_536, 1000, 3


@contextmanager
def started(folder: Path, nodes: int) -> Iterator[retune.Cluster]:
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{free.getsockname()[1]}"
    subprocess.run(
        [RETUNE, "init", "--dir", folder, "--controllers", address], check=True, capture_output=True
    )
    lines = [f"controller --listen {address} --dir control"]
    lines += [f"node --dir {n} --name {n} --host {n} --cores 1 --memory 3GB --disk 2GB" for n in range(nodes)]
    with ExitStack() as stack:
        for line in lines:
            process = subprocess.Popen(
                [Path(RETUNE).absolute(), "-c", "cluster.toml", *line.split()],
                cwd=folder,
                env=os.environ | {"RETUNE_NO_MIRROR": "1"},
                stderr=subprocess.DEVNULL,
            )
            stack.callback(process.wait)
            stack.callback(process.kill)
        cluster = retune.Cluster(folder / "cluster.toml")
        while sum(node["state"] == "up" for node in cluster.status()["nodes"]) < nodes:
            time.sleep(0.1)
        yield cluster


def write_noise(file: Path, frames: int) -> np.ndarray:
    random = np.random.default_rng()
    pool = random.normal(0, 18, 80 << 20).round().astype(np.int8)
    samples = np.lib.format.open_memmap(file, "w+", np.int8, (frames * FRAME, 512, 2))
    for frame in samples.reshape(frames, -1):
        frame[:] = pool[random.integers(len(pool) - len(frame)) :][: len(frame)]
    return samples


def from_python(cluster: retune.Cluster, _: Path, samples: np.ndarray) -> None:
    with cluster.source("x") as source:
        for first in range(0, len(samples), FRAME):
            source.send(samples[first : first + FRAME])
        source.close()


def from_feed(_: retune.Cluster, file: Path, __: np.ndarray) -> None:
    line = [RETUNE, "-c", file.parent / "cluster.toml", "feed", "x", "--from", file, "--close"]
    subprocess.run(line, check=True, capture_output=True)


def processor_seconds() -> float:
    return sum(sum(resource.getrusage(who)[:2]) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))


def main(gib: int = 16, nodes: int = 12) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, started(Path(name), nodes) as cluster:
        samples = write_noise(file := Path(name) / "samples.npy", 16 * gib)
        # In the first round, the nodes' files come into being.
        for turn in range(1 + ROUNDS):
            for send in (from_feed, from_python):
                program = retune.Program(frame=FRAME)
                program.output(
                    "y", program.stage("decimate", program.input("x", "ci8[antenna=512]"), by=EVERY)
                )
                cluster.submit(program, tune=False)
                with ThreadPoolExecutor() as reader:
                    kept = reader.submit(lambda: cluster.read("y").all())
                    began, spent = time.perf_counter(), processor_seconds()
                    send(cluster, file, samples)
                    seconds, spent = time.perf_counter() - began, processor_seconds() - spent
                    assert np.array_equal(kept.result(), samples[: len(samples) - EVERY + 1 : EVERY])
                cluster.stop()
                if turn > 0:
                    gb = samples.nbytes / 1e9
                    print(
                        f"{send.__name__:12} {gb / seconds:.2f} GB/s, {spent / gb:.2f} core-s a GB",
                        flush=True,
                    )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
