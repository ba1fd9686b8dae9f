"""Clients of a cluster of two nodes, whose program only copies its input. The time is the client's, unless a row says so."""

import json
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import cached_property, partial
from pathlib import Path
from typing import Any

import numpy as np
import wires
from measure import ROOT, Case, Cost, at_both_sizes, command, expect_equal, finish, noise, start, timed

import retune
from retune.tokens import Array, Token

SAMPLES = Token("ci8", (("antenna", 512),))
BEAMS = Token("f32", (("beam", 16), ("channel", 1024)))
EVERY = 64
"""Of the samples that are fed, one in this many is read back."""

FEEDING = f"""
frame = 8192
inputs.x = "{SAMPLES}"
stages.decimate = {{ from = "x", by = {EVERY} }}
outputs.y = "decimate"
"""
READING = f"""
parameters = {{ sample_rate = 1e3, frequency = 1e9, start = "2027-01-04T10:00:00Z" }}
inputs.x = {{ token = "{BEAMS}", band = {{ middle = 1e9, width = 1e8, order = "falling" }} }}
stages.decimate = {{ from = "x", by = 1 }}
outputs.y = "decimate"
"""
LISTENING = f"""
frame = 16384
parameters.sample_rate = {wires.DIGITISER_RATE / 64}
inputs = {{ x = "ci8[antenna=32]", arrived = {{ token = "u8[antenna=32]", every = 512 }} }}
stages.decimate = {{ from = "x", by = 4096 }}
stages.min = {{ from = "arrived", over = 8 }}
outputs = {{ y = "decimate", real = "min" }}
"""


class Bed(AbstractContextManager["Bed"]):
    """A cluster that starts when it is first needed."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def __exit__(self, *_: object) -> None:
        if "cluster" in vars(self):
            self.cluster.close()

    @cached_property
    def cluster(self) -> retune.LocalCluster:
        return retune.LocalCluster(2, self.folder / "cluster", cores=1, memory="2GiB", disk="2GiB")

    @contextmanager
    def running(self, text: str, **defines: int) -> Iterator[Path]:
        """Gives a folder that lasts as long as the run."""
        with tempfile.TemporaryDirectory(dir=self.folder) as name:
            (file := Path(name, "program.toml")).write_text(text)
            self.cluster.submit(retune.Program.load(file, **defines), tune=False)
            yield Path(name)
            self.cluster.stop(discard_unread=True)

    def start(self, *words: object, **options: Any) -> subprocess.Popen[bytes]:
        return start("-c", self.cluster.file, *words, **options)

    def command(self, *words: object) -> float:
        return command("-c", self.cluster.file, *words)

    def node_seconds(self) -> float:
        """The mean of the nodes' processor seconds so far."""
        nodes = self.cluster.status()["nodes"]
        threads = [it for node in nodes for it in Path(f"/proc/{node['pid']}/task").glob("*/schedstat")]
        return sum(int(it.read_text().split()[0]) for it in threads) / 1e9 / len(nodes)


def feed(bed: Bed, way: str, size: int) -> float:
    samples = noise(SAMPLES, size)

    def send(arrays: list[Array]) -> float:
        with bed.cluster.source("x") as source:
            return timed(lambda: ([source.send(it) for it in arrays], source.close()))[0]

    with bed.running(FEEDING) as folder:
        if way == "whole":
            seconds = send([samples])
        elif way == "transposed":
            seconds = send([samples.view(np.int16)[..., 0].T.copy().T[..., None].view(np.int8)])
        elif way == "pieces":
            seconds = send(np.split(samples, len(samples) // 16))
        else:
            np.save(folder / "x.npy", np.asarray(samples, order="F" if way == "fortran" else "C"))
            seconds = bed.command("feed", "x", "--from", folder / "x.npy", "--close")
        expect_equal(bed.cluster.read("y").all(), samples[::EVERY])
    return seconds


@contextmanager
def fed(bed: Bed, size: int) -> Iterator[tuple[Path, Array]]:
    with bed.running(READING) as folder:
        bed.cluster.feed("x", beams := noise(BEAMS, size), close=True)
        yield folder, beams


def read_to_files(bed: Bed, name: str, size: int) -> float:
    with fed(bed, size) as (folder, beams):
        seconds = bed.command("read", "y", "--to", folder / name)
        # Channels fall in a filterbank, and rise in DADA.
        wanted = {".npy": beams, ".fil": beams[:, 0], ".dada": beams[:, 0, ::-1]}[Path(name).suffix]
        expect_equal(np.fromfile(min(folder.glob(name.format(beam="*"))), np.uint8)[-wanted.nbytes :], wanted)
    return seconds


def read_in_python(bed: Bed, size: int) -> float:
    with fed(bed, size) as (_, beams):
        seconds, found = timed(lambda: [it[:, 0, :8].copy() for it in bed.cluster.read("y")])
        expect_equal(np.concatenate(found), beams[:, 0, :8])
    return seconds


def read_to_spead(bed: Bed, scheme: str, packet_bytes: int, size: int) -> float:
    with fed(bed, size), wires.sink(is_udp=scheme == "spead") as ((host, port), received):
        seconds = bed.command("read", "y", f"--to={scheme}://{host}:{port}", f"--packet-bytes={packet_bytes}")
    # A receiver that shares its cores may lose datagrams.
    if received.result()[0] < (size / 2 if scheme == "spead" else size):
        raise AssertionError(f"only {received.result()[0]} bytes of {size} arrived")
    return seconds


def dump(bed: Bed, size: int) -> float:
    with bed.running(FEEDING) as folder:
        bed.cluster.feed("x", samples := noise(SAMPLES, size))
        seconds = bed.command("dump", "--from=0", f"--to={len(samples)}", "-o", folder / "dump.npy")
        expect_equal(np.load(folder / "dump.npy"), samples)
    return seconds


def payloads(payload_bytes: int) -> Array:
    return noise(Token("i8", (("byte", payload_bytes),)), 32 * payload_bytes)


def gateway(bed: Bed, payload_bytes: int, size: int) -> float:
    voltages = payloads(payload_bytes)
    with bed.running(LISTENING) as folder:
        words = ["gateway", "x", "--listen=127.0.0.1:0", "--layout=plain", "--close", "--report=1000"]
        with bed.start(*words, stdout=subprocess.PIPE, cwd=folder) as process:
            try:
                assert process.stdout
                host, port = json.loads(process.stdout.readline())["listening"].split(":")
                wires.digitise((host, int(port)), voltages, size // voltages.size)
                seconds = finish(process)
            finally:
                process.kill()
        found, real = bed.cluster.read("y").all(), bed.cluster.read("real").all().astype(bool)
        expect_equal(found[real], np.broadcast_to(voltages[:, :2], found.shape)[real])
    # Samples that were lost must not make the rest look cheap.
    return float(seconds / real.mean())


def bare_receiver(payload_bytes: int, size: int) -> float:
    with wires.sink(is_udp=True) as (address, received):
        wires.digitise(address, voltages := payloads(payload_bytes), size // voltages.size)
    return received.result()[1] + bare_source(size)


def bare_source(size: int) -> float:
    return 2 * wires.bare_tcp(size)[0]


def bare_reader(size: int) -> float:
    return wires.bare_tcp(size)[1]


def bare_recorder(folder: Path, size: int) -> float:
    with tempfile.TemporaryFile(dir=folder) as file:
        return bare_reader(size) + timed(partial(file.write, np.ones(size, np.uint8).data))[0]


def set_weights(bed: Bed, changed: slice) -> Cost:
    """The processor seconds of the command and one node, for 16 antennas and for 512."""

    def seconds(antennas: int) -> float:
        with bed.running((ROOT / "programs/kestrel.toml").read_text(), antennas=antennas) as folder:
            weights = retune.Program.load(folder / "program.toml", antennas=antennas).table("weights")
            weights[:, changed] //= 2
            np.save(folder / "weights.npy", weights)
            before = bed.node_seconds()
            return bed.command("set", f"weights={folder}/weights.npy") + bed.node_seconds() - before

    return Cost(seconds(16), seconds(512))


def cases(bed: Bed) -> list[Case]:
    def case(interface: str, name: str, seconds: Callable[[int], float], baseline: Case | None) -> Case:
        return Case(interface, name, partial(at_both_sizes, seconds), baseline)

    def bare(seconds: Callable[[int], float]) -> Case:
        return case("", "bare", seconds, None)

    def udp_out(packet_bytes: int) -> Case:
        baseline = bare(lambda size: bare_reader(size) + wires.bare_udp_sender(size, packet_bytes))
        seconds = partial(read_to_spead, bed, "spead", packet_bytes)
        return case("`read`", f"SPEAD over UDP, {packet_bytes:,} bytes", seconds, baseline)

    def udp_in(payload_bytes: int) -> Case:
        baseline = bare(partial(bare_receiver, payload_bytes))
        return case(
            "`gateway`", f"SPEAD, {payload_bytes:,} bytes", partial(gateway, bed, payload_bytes), baseline
        )

    source, recorder = bare(bare_source), bare(partial(bare_recorder, bed.folder))
    relay = bare(lambda size: sum(wires.bare_tcp(size)))
    all_beams = Case("`set`", "all beams' weights", partial(set_weights, bed, slice(None)))
    return [
        case("`feed`", ".npy", partial(feed, bed, "npy"), source),
        case("`feed`", ".npy in Fortran order", partial(feed, bed, "fortran"), source),
        case("Python's `send`", "one array", partial(feed, bed, "whole"), source),
        case("Python's `send`", "a transposed array", partial(feed, bed, "transposed"), source),
        case("Python's `send`", "arrays of 16 KiB", partial(feed, bed, "pieces"), source),
        udp_in(8192),
        udp_in(1024),
        case("`read`", ".npy", partial(read_to_files, bed, "y.npy"), recorder),
        case("`read`", "filterbank", partial(read_to_files, bed, "y{beam}.fil"), recorder),
        case("`read`", "DADA", partial(read_to_files, bed, "y{beam}.dada"), recorder),
        udp_out(1472),
        udp_out(8972),
        case("`read`", "SPEAD over TCP", partial(read_to_spead, bed, "spead+tcp", 1472), relay),
        case("Python's `read`", "arrays", partial(read_in_python, bed), bare(bare_reader)),
        case("`dump`", ".npy", partial(dump, bed), recorder),
        all_beams,
        Case("`set`", "one beam's weights", partial(set_weights, bed, slice(1)), all_beams),
    ]
