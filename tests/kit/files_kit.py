"""Small files in telescopes' formats, made by hand, and a few ways to run `retune` on them."""

import contextlib
import queue
import socket
import struct
import subprocess
import threading
import time

import numpy as np
from testbed import RETUNE, free_port, require

RANDOM = np.random.default_rng(5)
SAMPLES = 64
"""In one VDIF frame."""
FRAMES = 10
"""VDIF frames in a second."""
RATE = SAMPLES * FRAMES
FIRST_SECOND = 1000


def voltages(*shape):
    """No value is zero, so none is mistaken for what stands in for a lost one."""
    values = RANDOM.integers(-60, 60, shape, np.int8)
    return values + (values >= 0)


def vdif_frame(values, count, thread=0, frames=FRAMES, invalid=False, extension=(0, 0, 0, 0)):
    """Frame number `count` since FIRST_SECOND, with one real channel of 8 bits."""
    second, number = divmod(count, frames)
    words = [
        invalid << 31 | FIRST_SECOND + second,
        40 << 24 | number,
        (32 + len(values)) // 8,
        7 << 26 | thread << 16,
    ]
    return struct.pack("<8I", *words, *extension) + (values.view(np.uint8) ^ 0x80).tobytes()


def vdif_frames(values, first=0, threads=None, samples=SAMPLES, **options):
    """`values` are [time, thread]. The keys are (frame number, thread's place), in the order of a recorder."""
    threads = threads or range(values.shape[1])
    return {
        (first + at, place): vdif_frame(
            values[at * samples :][:samples, place].copy(), first + at, thread, **options
        )
        for at in range(len(values) // samples)
        for place, thread in enumerate(threads)
    }


def guppi_block(values, index, **keys):
    """`values` are [time, antenna, pol, channel, 2]. A key of None is left out."""
    _, antennas, pols, channels, _ = values.shape
    usual = dict(BACKEND="'GUPPI'", NBITS=8, NPOL=2 * pols if pols == 2 else 1, NANTS=antennas)
    usual |= dict(OBSNCHAN=antennas * channels, BLOCSIZE=values.size, PKTIDX=index, OBSFREQ=1400.0)
    usual |= dict(OBSBW=1.0 * channels, TBIN=1e-6, STT_IMJD=60000, STT_SMJD=3600, STT_OFFS=0)
    cards = [f"{key:8}= {value!s:>20}" for key, value in (usual | keys).items() if value is not None]
    return (
        "".join(f"{card:80}" for card in [*cards, "END"]).encode() + values.transpose(1, 3, 0, 2, 4).tobytes()
    )


def dada(values, **keys):
    usual = dict(
        HEADER="DADA", HDR_VERSION="1.0", HDR_SIZE=4096, UTC_START="2024-03-01-12:00:00", OBS_OFFSET=0
    )
    usual |= dict(FILE_SIZE=values.nbytes, FREQ=1400, BW=1, TSAMP=1, NBIT=8, NDIM=2, NPOL=1, NCHAN=1)
    text = "".join(f"{key} {value}\n" for key, value in (usual | keys).items())
    return text.encode().ljust(4096, b"\0") + values.tobytes()


def read_dada(path):
    """Its keys, and the bytes of its samples."""
    content = path.read_bytes()
    return dict(line.split(None, 1) for line in content[:4096].rstrip(b"\0").decode().splitlines()), content[
        4096:
    ]


def _word(text):
    return struct.pack("<i", len(text)) + text.encode()


def filterbank(values, fields):
    """`fields` are pairs of a key and an int, a float or None."""
    packed = (
        _word(key) + (b"" if it is None else struct.pack("<i" if isinstance(it, int) else "<d", it))
        for key, it in fields
    )
    return _word("HEADER_START") + b"".join(packed) + _word("HEADER_END") + values.tobytes()


def read_filterbank(path):
    """Its channels' frequencies in MHz, and its spectra."""
    header, data = path.read_bytes().split(b"HEADER_END", 1)

    def value(key, code):
        return struct.unpack_from(code, header, header.index(_word(key)) + 4 + len(key))[0]

    channels, dtype = value("nchans", "<i"), {8: np.uint8, 32: np.float32}[value("nbits", "<i")]
    frequencies = value("fch1", "<d") + value("foff", "<d") * np.arange(channels)
    return frequencies, np.frombuffer(data, dtype).reshape(-1, channels)


def copying(folder, inputs, parameters="", frame=320):
    """Writes p.toml, whose output `out_NAME` equals each input `NAME`."""
    lines = [f"frame = {frame}", "[parameters]", parameters, "[inputs]"]
    lines += [f"{name} = {text if text.startswith('{') else repr(text)}" for name, text in inputs.items()]
    lines += ["[stages]", *(f'copy_{name} = {{ kind = "copy", from = "{name}" }}' for name in inputs)]
    lines += ["[outputs]", *(f'out_{name} = "copy_{name}"' for name in inputs)]
    (folder / "p.toml").write_text("\n".join(lines) + "\n")


def flags(antennas, every=SAMPLES):
    return f'{{ token = "u8[antenna={antennas}]", every = {every} }}'


class Shell:
    """Runs commands in a test's folder, with or without its cluster."""

    def __init__(self, folder, bed=None):
        self.folder, self.prefix = folder, bed.command() if bed else [RETUNE]

    @classmethod
    def of_cluster(cls, bed, nodes=2, **options):
        bed.start(nodes, **options)
        return cls(bed.folder, bed)

    def start(self, line):
        pipes = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        return subprocess.Popen([*self.prefix, *line.split()], cwd=self.folder, **pipes)

    def tries(self, line, seconds=40):
        """Whether it succeeded, and what it said, as one line."""
        child = self.start(line)
        try:
            said = child.communicate(timeout=seconds)[0]
        finally:
            child.kill()
        require(child.returncode in (0, 1), f"`{line}` to succeed or refuse: {said}")
        return child.returncode == 0, " ".join(word for word in said.split() if word not in "│|")

    def does(self, line):
        """For the steps that only set the scene."""
        succeeded, said = self.tries(line)
        require(succeeded, f"`{line}` to succeed: {said}")
        return said

    def write(self, name, pieces):
        (self.folder / name).write_bytes(pieces if isinstance(pieces, bytes) else b"".join(pieces))

    def load(self, name):
        return np.load(self.folder / name)

    def output(self, name):
        self.does(f"read {name} --to {name}.npy")
        return self.load(f"{name}.npy")


def _delay(source, sink, seconds):
    pieces = queue.SimpleQueue()

    def deliver():
        with contextlib.suppress(OSError):
            while (piece := pieces.get())[1]:
                time.sleep(max(0, piece[0] - time.monotonic()))
                sink.sendall(piece[1])
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=deliver, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            pieces.put((time.monotonic() + seconds, data))
    pieces.put((0, b""))


def _relay(port, seconds):
    """Returns a port through which the answers of `port` come so much later. Nothing is lost."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept():
        while caller := listener.accept()[0]:
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", port))
                for ends in [(caller, server, 0), (server, caller, seconds)]:
                    ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=_delay, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


def distant_shell(bed, seconds):
    """Its commands hear the controller so much later."""
    bed.write_cluster_file(bed.folder / "distant.toml", _relay(bed.port, seconds))
    shell = Shell(bed.folder)
    shell.prefix = [RETUNE, "-c", "distant.toml"]
    return shell


def make_nodes_distant(bed, seconds):
    """Call it before the cluster starts."""
    spawn = bed.spawn

    def spawn_behind_relay(name, command, shim=None):
        if "node" in command:
            port = free_port()
            command = [
                *command,
                "--listen",
                f"127.0.0.1:{port}",
                "--advertise",
                f"127.0.0.1:{_relay(port, seconds)}",
            ]
        spawn(name, command, shim)

    bed.spawn = spawn_behind_relay
