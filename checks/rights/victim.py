"""A small cluster with honest callers, and what an attack does to them."""

import contextlib
import itertools
import multiprocessing
import re
import socket
import sys
import time
from pathlib import Path

TESTS = Path(__file__).resolve().parents[2] / "tests"
sys.path += [str(TESTS / it) for it in ["", "kit"]]

import numpy as np  # noqa: E402
from shapes import ANTENNAS, FRAME, heap  # noqa: E402
from testbed import Call, Testbed, eventually, free_port, require  # noqa: E402
from wire import attack, endpoint  # noqa: E402

import retune  # noqa: E402

FRAMES_A_SECOND = 5
RUNAWAY_MIB = 1500
"""An attack is ended early once it has taken any process this far."""

FED = f"""
frame = {FRAME}
[inputs]
x = "ci8[antenna={ANTENNAS}]"
spare = "u8[lane=LANES]"
[stages]
y = {{ kind = "copy", from = "x" }}
sums = {{ kind = "sum", from = "x", axis = "antenna", type = "ci32" }}
totals = {{ kind = "accumulate", from = "sums", overflow = "wrap" }}
unused = {{ kind = "copy", from = "spare" }}
[outputs]
out = "y"
other = "totals"
nothing = "unused"
"""
LIVE = f"""
frame = {FRAME}
[parameters]
sample_rate = {FRAME * FRAMES_A_SECOND}
[inputs]
x = "ci8[antenna=1]"
arrived = {{ token = "u8[antenna=1]", every = {FRAME} }}
[stages]
y = {{ kind = "copy", from = "x" }}
flags = {{ kind = "copy", from = "arrived" }}
[outputs]
out = "y"
other = "flags"
"""


class Victim:
    """Three nodes and a controller, with an honest source, reader and operator that each have only their own right."""

    def __init__(self, folder, has_gateways, spare_lanes):
        self.bed = bed = Testbed(folder)
        self.http, self.links, self.ports = f"127.0.0.1:{free_port()}", [], []
        self.arrivals, self.orders, self.wrong_tokens, self.tokens, self.failures = [], [], 0, 0, []
        self.late_waits, spawn = [[time.monotonic(), None]], bed.spawn
        bed.spawn = lambda name, command, *rest: spawn(
            name, [*command, "--http", self.http] if name == "controller" else command, *rest
        )
        self.has_gateways, self.spare_lanes = has_gateways, spare_lanes
        shape = (7 * FRAME, 1 if has_gateways else ANTENNAS, 2)
        self.loop = np.random.default_rng(0).integers(1, 60, shape, np.int8)

    def start(self, memory):
        bed = self.bed
        bed.start(3, credentials=True, memory=memory, disk="2GiB" if self.spare_lanes < 10 else "32GiB")
        (bed.folder / "program.toml").write_text(LIVE if self.has_gateways else FED.replace("LANES", str(self.spare_lanes)))
        submitted = bed.run("submit", bed.folder / "program.toml", "--keep", "10")
        require(submitted.returncode == 0, f"a submission, not {submitted.stderr}")
        bed.cluster.pause_tuner()
        if self.has_gateways:
            self.start_gateways()
        else:
            # In this order, as the shapes take `x` for source 0.
            self.source = self.client("feed").source("x")
            bed.cluster.source("spare", range(1)).close()
        self.late = self.client("read").read("out", subscription="late")
        self.calls = [Call(it) for it in [self.feed, self.read, self.read_late, self.read_other, self.order]]
        require(eventually(lambda: self.tokens > 5 * FRAME, 60), "output to flow")

    def client(self, right):
        return retune.Cluster(self.bed.folder / f"{right}.toml")

    def start_gateways(self):
        for name in ["g0", "g1"]:
            self.links.append(f"127.0.0.1:{free_port()}")
            self.ports.append(f"127.0.0.1:{free_port()}")
            options = ["--listen", self.ports[-1], "--link", self.links[-1], "--senders", "127.0.1.0/24"]
            options += ["--salvage-limit", "64MiB", "--origin", "0"]
            command = self.bed.command("gateway", "x", "--layout=plain", "--buffer", "16MiB", "--salvage", self.bed.folder, *options)
            self.bed.spawn(name, [command[0], "-c", self.bed.folder / "feed.toml", *command[3:]])
            time.sleep(3)

    def feed(self):
        digitiser, began = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
        digitiser.bind(("127.0.1.1", 0))
        for number in itertools.count():
            if self.bed.closing.wait(max(0, began + number / FRAMES_A_SECOND - time.monotonic())):
                return
            samples = self.loop[number % 7 * FRAME :][:FRAME]
            if not self.has_gateways:
                self.source.send(samples)
            items = {2: samples.nbytes, 3: 0, 4: samples.nbytes, 0x1600: number * FRAME}
            for port in self.ports:
                digitiser.sendto(heap(number + 1, items, samples.tobytes()), endpoint(port))

    def read(self):
        for array in self.client("read").read("out"):
            self.tokens = self.check(self.tokens, array)
            self.arrivals.append(time.monotonic())

    def read_late(self):
        """It trails so far that its input has to come from the disks, if they have room for that."""
        tokens, lag = 0, 200 * FRAME if self.spare_lanes < 10 else 0
        for array in self.late:
            tokens = self.check(tokens, array)
            self.late_waits[-1][1] = time.monotonic()
            while tokens + lag > self.tokens and not self.bed.closing.wait(0.05):
                pass
            self.late_waits.append([time.monotonic(), None])

    def check(self, first, array):
        expected = self.loop.take(range(first, first + len(array)), axis=0, mode="wrap")
        if not np.array_equal(array, expected):
            self.wrong_tokens += int((array != expected).any(axis=(1, 2)).sum())
        return first + len(array)

    def read_other(self):
        """It has the flags of the gateways, or else running totals, which come from state."""
        tokens, total, sums = 0, 0, self.loop.sum(axis=1, dtype=np.int64)
        for array in self.client("read").read("other"):
            totals = total + sums.take(range(tokens, tokens + len(array)), axis=0, mode="wrap").cumsum(axis=0)
            expected = 1 if self.has_gateways else totals.astype(array.dtype)
            self.wrong_tokens += int((array != expected).any(axis=1).sum())
            tokens, total = tokens + len(array), totals[-1]

    def order(self):
        operator = self.client("control")
        while not self.bed.closing.wait(0.5):
            self.orders.append([time.monotonic(), None])
            try:
                operator.pause_tuner()
            except retune.ClusterError as error:
                self.failures.append(str(error)[:80])
            self.orders[-1][1] = time.monotonic()

    def target(self):
        status = self.bed.cluster.status()
        return {
            "run": int(status["run"]["id"], 16),
            "epoch": status["epoch"],
            "frame": status["run"]["ingested"] // FRAME,
            "limit": status["run"]["limit"],
            "frames_a_second": FRAMES_A_SECOND,
            "nodes": [node["address"] for node in status["nodes"]],
            "controller": f"127.0.0.1:{self.bed.port}",
            "http": self.http,
            "spare_lanes": self.spare_lanes,
            "links": self.links,
            "ports": self.ports,
        }

    def peaks(self):
        """The most MiB that each process has had resident since `reset_peaks`."""
        texts = {name: Path(f"/proc/{it.pid}/status").read_text() for name, it in self.bed.processes.items()}
        return {name: int(re.search(r"VmHWM:\s+(\d+)", text)[1]) >> 10 for name, text in texts.items()}

    def reset_peaks(self):
        for process in self.bed.processes.values():
            Path(f"/proc/{process.pid}/clear_refs").write_text("5")

    def written_by_controller(self):
        return int(re.search(r"wchar: (\d+)", Path(f"/proc/{self.bed.processes['controller'].pid}/io").read_text())[1])

    def disk_mib(self, name):
        blocks = 0
        for path in (self.bed.folder / "data" / name).rglob("*"):
            # A node's new memo is renamed at any moment.
            with contextlib.suppress(FileNotFoundError):
                blocks += path.stat().st_blocks
        return blocks >> 11

    def marked_down(self):
        return len(re.findall(r"\bdown\b", (self.bed.folder / "controller.log").read_text()))


def measure(victim, attacks, seconds):
    """`attacks` are pairs of a right and a shape, which run at once."""
    spawning, target = multiprocessing.get_context("spawn"), victim.target()
    traffic = [spawning.Array("q", 3) for _ in attacks]
    processes = [
        spawning.Process(target=attack, args=(shape, victim.bed.folder, right, target, counts), daemon=True)
        for (right, shape), counts in zip(attacks, traffic, strict=True)
    ]
    victim.reset_peaks()
    began, tokens, downs, written = time.monotonic(), victim.tokens, victim.marked_down(), victim.written_by_controller()
    for process in processes:
        process.start()
    eventually(lambda: max(victim.peaks().values()) > RUNAWAY_MIB, seconds)
    ended, peaks, tokens = time.monotonic(), victim.peaks(), victim.tokens - tokens
    gave_up = [shape.__name__ for (_, shape), it in zip(attacks, processes, strict=True) if not it.is_alive()]
    for process in processes:
        process.terminate()
        process.join()
    arrivals = [began, *(it for it in victim.arrivals if began < it < ended), ended]

    def longest(waits):
        within = (min(end or ended, ended) - start for start, end in waits if (end or ended) > began)
        return round(max([0, *within]), 2)

    failures, victim.failures = victim.failures, []
    return {
        "attack": " ".join(f"{right}:{shape.__name__}" for right, shape in attacks) or "calm",
        "seconds": round(ended - began),
        "gap": round(max(np.diff(arrivals)), 2),
        "rate": round(tokens / FRAME / FRAMES_A_SECOND / (ended - began), 2),
        "wrong": victim.wrong_tokens,
        "late_gap": longest(victim.late_waits),
        "order": longest(victim.orders),
        "node_mib": max(peaks[name] for name in victim.bed.names),
        "controller_mib": peaks["controller"],
        "gateway_mib": max(peaks.get(name, 0) for name in ["g0", "g1"]),
        "disk_mib": max(map(victim.disk_mib, victim.bed.names)),
        "store_mib": victim.disk_mib("controller"),
        "store_mb_a_second": round((victim.written_by_controller() - written) / 1e6 / (ended - began), 2),
        "downs": victim.marked_down() - downs,
        "links_sent_got": [list(it) for it in traffic],
        "trouble": gave_up + failures[:2] + [repr(it.error) for it in victim.calls if it.error],
    }
