"""A random recording with random losses is split into slices and files, and reaches the stream by random ways.

For other seeds: RECORDING_SEEDS=100..200 pytest tests/ingest/test_random_recordings.py
"""

import itertools
import os
import socket
import time

import numpy as np
import pytest
from edge_tools import mark
from files_kit import SAMPLES, Shell, copying, flags, make_nodes_distant, vdif_frame
from testbed import eventually, free_port, require

FRAMES, ROWS, THREADS, SLICES, FILES = 100, 240, 2, 2, 5
"""Frames of each thread in a second, and in the recording. Each slice has so many threads and files."""
PARAMETERS = f'sample_rate = {SAMPLES * FRAMES}\nstart = "2020-01-01T00:16:40Z"'
WAYS = ["feed", "kill and repeat", "kill and fill", "kill and gateway", "fill and feed", "gateway"]


class Model:
    """What was recorded, and what the stream owes. A row is the time of one frame."""

    def __init__(self, random):
        antennas = THREADS * SLICES
        self.values = random.integers(1, 100, (ROWS, SAMPLES, antennas), np.int8)
        self.is_recorded = random.random((ROWS, antennas)) > random.choice([0.02, 0.2, 0.5], antennas)
        # Real zeros cannot be told from a loss by their bytes.
        self.values *= random.random((ROWS, 1, antennas)) > 0.1
        self.is_owed = np.zeros((ROWS, antennas), bool)
        self.heard = 0

    def check(self, samples, arrived):
        samples, is_flagged = samples.reshape(self.values.shape), arrived == 1
        is_true = (samples == self.values).all(axis=1) & self.is_recorded
        faults = {
            "flagged as real, but not so": is_flagged & ~is_true,
            "stored, but flagged as missing": ~is_flagged & samples.any(axis=1),
            "acknowledged, but missing": ~is_flagged & self.is_owed & self.is_recorded,
        }
        assert {name: np.argwhere(it).tolist() for name, it in faults.items() if it.any()} == {}


class Station:
    """The sources of one slice."""

    def __init__(self, bed, model, random, number):
        self.bed, self.shell, self.model, self.random = bed, Shell(bed.folder, bed), model, random
        self.antennas = slice(number * THREADS, (number + 1) * THREADS)
        self.slice = f"--slice antenna={self.antennas.start}..{self.antennas.stop}"
        edges = [0, *sorted(random.choice(range(7, ROWS - 7, 7), FILES - 1, replace=False)), ROWS]
        self.files = list(itertools.starmap(range, itertools.pairwise(edges)))
        for rows in self.files:
            # Nothing in a file shows a loss at its very edge.
            model.is_recorded[[rows[0], rows[-1]], self.antennas] = True
            self.shell.write(self.name(rows), (frame for row in rows for frame in self.frames(row)))
        self.done, self.fed = 0, []

    def name(self, rows):
        return f"{self.antennas.start}-{rows.start}.vdif"

    def frames(self, row):
        """A frame that is lost is left out, or is marked as invalid."""
        for thread in self.random.permutation(THREADS).tolist():
            antenna = self.antennas.start + thread
            is_lost = not self.model.is_recorded[row, antenna]
            if not is_lost or self.random.random() < 0.5:
                yield vdif_frame(self.model.values[row, :, antenna].copy(), row, thread, FRAMES, is_lost)

    def line(self, rows):
        return f"feed x {self.slice} --from {self.name(rows)}"

    def ours(self, key):
        entries = mark(self.bed, key)
        return [it for it in entries if it["input"] == "x" and it["range"][0] == self.antennas.start]

    def acknowledged(self):
        return sum(it["acknowledged"] for it in self.ours("sources")) // SAMPLES

    def owe(self, rows):
        """These rows were acknowledged, but for those in which zeros stood already."""
        fills = [range(it["first"], it["end"] or ROWS * SAMPLES) for it in self.ours("filled")]
        rows = [row for row in rows if not any(row * SAMPLES in fill for fill in fills)]
        self.model.is_owed[rows, self.antennas] = True

    def feed(self, rows):
        is_fed, said = self.shell.tries(self.line(rows))
        # A feed may have finished before it could be killed.
        if not is_fed and "fed already" not in said:
            assert self.ours("filled") and "--at" in said, said
            self.shell.does(f"{self.line(rows)} --at {rows.start * SAMPLES}")
        self.fed.append(rows)
        self.owe(rows)

    def kill(self, rows):
        feed = self.shell.start(f"{self.line(rows)} --rate {SAMPLES * THREADS * FRAMES}B/s")
        row, deadline = self.random.choice(rows[1:]), time.monotonic() + 40
        while feed.poll() is None and self.acknowledged() < row and time.monotonic() < deadline:
            time.sleep(0.005)
        feed.kill()
        feed.communicate()
        self.owe(range(rows.start, min(rows.stop, self.acknowledged())))

    def fill(self):
        self.shell.does(f"fill {' '.join(self.random.permutation(['x', 'arrived']))} {self.slice}")
        time.sleep(self.random.random() * 1.5)

    def gateway(self, rows):
        port = free_port()
        line = f"gateway x {self.slice} --listen 127.0.0.1:{port} --layout vdif --stations 0,2"
        gateway = self.bed.processes[f"gateway{port}"] = self.shell.start(line)
        said = list(itertools.takewhile(lambda it: "listening" not in it, gateway.stdout))
        require(gateway.poll() is None, f"a gateway, not {said}")
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for row in rows:
                for frame in self.frames(row):
                    sender.sendto(frame[:12] + bytes([self.antennas.start]) + frame[13:], ("127.0.0.1", port))
                time.sleep(1 / FRAMES)
        assert eventually(lambda: self.acknowledged() >= rows.stop, 30), self.acknowledged()
        gateway.terminate()
        said = gateway.communicate(timeout=40)[0]
        print(said)
        self.model.heard = self.acknowledged()
        assert self.bed.processes.pop(f"gateway{port}").returncode == 0, said
        self.owe(rows)

    def go_on(self, way):
        rows = self.files[self.done]
        # Digitisers are live, so no gateway hears a time that another has passed.
        if "gateway" in way and rows.start < self.model.heard:
            way = way.replace("gateway", "feed")
        print(self.slice, rows, way)
        if "kill" in way:
            self.kill(rows)
        if "fill" in way:
            self.fill()
        (self.gateway if "gateway" in way else self.feed)(rows)
        self.done += 1

    def make_mistake(self):
        """Feeds a file again, or one whose turn has not come. Whether or not that is refused, it must move no sample."""
        wrong = self.fed + self.files[self.done + 1 :] * bool(self.fed and not self.ours("filled"))
        if wrong:
            rows = wrong[self.random.integers(len(wrong))]
            print(self.slice, rows, "by mistake:", *self.shell.tries(self.line(rows)))


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("RECORDING_SEEDS", "0..8").split(".."))))
def test_every_sample_lands_in_its_place_with_a_true_flag(bed, seed):
    make_nodes_distant(bed, 0.02)
    shell, random = Shell.of_cluster(bed), np.random.default_rng(seed)
    inputs = dict(x=f"i8[antenna={THREADS * SLICES}]", arrived=flags(THREADS * SLICES))
    copying(bed.folder, inputs, PARAMETERS, frame=SAMPLES * random.choice([1, 5, 16]))
    shell.does("submit p.toml")
    model = Model(random)
    stations = [Station(bed, model, random, number) for number in range(SLICES)]
    turns, ways = random.permutation(stations * FILES), random.permutation(WAYS * 2)
    for station, way in zip(turns, ways, strict=False):
        station.go_on(way)
        station.make_mistake()
    for station in stations:
        shell.does(f"feed x {station.slice} --close")
    model.check(shell.output("out_x"), shell.output("out_arrived"))
