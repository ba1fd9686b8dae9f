"""The processor time that each layout costs a gateway, and that each format of file costs `run` and `feed`.

RETUNE=target/release/retune python3 bench/layouts.py gateway MB_PER_SECOND ANTENNAS [LAYOUT...]
RETUNE=target/release/retune python3 bench/layouts.py files MB

Sizes and rates are those of the tokens. The programs cost the nodes next to nothing.
"""

import os
import socket
import struct
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from gateway import Gateway, Site, cores_used, immediates

SECONDS = 6
NOISE = np.random.default_rng(0).integers(-20, 20, 1 << 27, np.int8).tobytes()
PROGRAM = """
frame = {frame}
parameters = {{ sample_rate = {rate}, start = "2020-01-01T00:00:00Z" }}
inputs.antennas = "{token}"
stages.decimate = {{ from = "antennas", by = {frame} }}
outputs.first = "decimate"
"""
FLAGS = """
inputs.arrived = {{ token = "{flags}", every = 256 }}
stages.min = {{ from = "arrived", over = {over} }}
outputs.real = "min"
"""
FENGINE = "--layout meerkat-fengine --heap channel=16,time=256 --timestamp-step 1"
LAYOUTS = {
    "plain": ("", "ci8[antenna={}]", "u8[antenna={}]", 2, 4096),
    "digitiser": (
        "--layout meerkat-digitiser",
        "u8[antenna={}, pol=2, byte=5]",
        "u8[antenna={}, pol=2]",
        10,
        1024,
    ),
    "fengine": (FENGINE, "ci8[antenna={}, pol=2, channel=32]", "u8[antenna={}, channel=2]", 128, 256),
    "vdif8": ("--layout vdif --stations 0", "ci8[antenna={}]", "u8[antenna={}]", 2, 4096),
    "vdif2": ("--layout vdif --stations 0", "i8[antenna={}]", "u8[antenna={}]", 1, 32768),
}
"""The options, the token, the flags, an antenna's bytes in a token, and the tokens in a heap."""


def frame_of(token_bytes: int) -> int:
    return max(256, 1 << ((4 << 20) // token_bytes).bit_length() - 1)


def vdif_frame(thread: int, number: int, frame_rate: int, bits: int) -> bytes:
    second, within = divmod(number, frame_rate)
    kind = (bits == 8) << 31 | (bits - 1) << 26 | thread << 16
    return struct.pack("<4I16x", second, 40 << 24 | within, 1028, kind) + NOISE[:8192]


def spead_heap(items: dict[int, int], samples: int, size: int) -> Iterator[bytes]:
    length = min(size, 8192)
    for offset in range(0, size, length):
        words = [*immediates({1: 1, 2: size, 3: offset, 4: length} | items), samples << 48]
        yield struct.pack(f">Q{len(words)}Q", 0x5304_0206_0000_0000 + len(words), *words) + NOISE[:length]


def packets(layout: str, antenna: int, number: int, heap_rate: int) -> Iterator[bytes]:
    if layout == "plain":
        yield from spead_heap({0x1600: 4096 * number, 0x3101: antenna}, 0x3300, 8192)
    elif layout == "digitiser":
        for pol in (0, 1):
            yield from spead_heap({0x1600: 4096 * number, 0x3101: 2 * antenna + pol}, 0x3300, 5120)
    elif layout == "fengine":
        for channel in (0, 16):
            yield from spead_heap({0x1600: 256 * number, 0x4101: antenna, 0x4103: channel}, 0x4300, 16384)
    else:
        yield vdif_frame(antenna, number, heap_rate, int(layout[-1]))


def time_gateway(site: Site, layout: str, megabytes: int, antennas: int) -> None:
    options, token, flags, cell_bytes, heap = LAYOUTS[layout]
    heap_rate, frame = round(megabytes * 1e6 / antennas / cell_bytes / heap), frame_of(antennas * cell_bytes)
    text = PROGRAM.format(frame=frame, rate=heap_rate * heap, token=token.format(antennas))
    (site.folder / "light.toml").write_text(
        text + FLAGS.format(flags=flags.format(antennas), over=frame // 256)
    )
    site.retune("submit light.toml")
    gateway = Gateway(site, f"{options} --wait 1 --report 100")
    time.sleep(3)  # It touches its memory.
    before, began = cores_used(gateway.process.pid, 1), time.monotonic()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for number in range(SECONDS * heap_rate):
            time.sleep(max(0, began + number / heap_rate - time.monotonic()))
            for antenna in range(antennas):
                for packet in packets(layout, antenna, number, heap_rate):
                    sender.sendto(packet, gateway.address)
    own, kernel = np.subtract(cores_used(gateway.process.pid, 1), before) / (SECONDS * megabytes / 1000)
    gateway.process.terminate()
    counts = gateway.counts()
    missing = counts["missing_samples"] / (counts["missing_samples"] + counts["real_samples"])
    print(f"{layout:10} {own:.2f} + {kernel:.2f} in the kernel, core-seconds a GB; missing {missing:.1%}")
    site.retune("stop --discard-unread")


def write_file(path: Path, size: int) -> tuple[str, int]:
    """Returns its token, and the size of that."""
    with path.open("wb") as file:
        if path.suffix == ".vdif":
            bits = int(path.stem[-1])
            frames = range(max(1, size * bits // 8 // 8192 // 16))
            file.writelines(vdif_frame(thread, it, 1 << 20, bits) for it in frames for thread in range(16))
            return ("ci8[antenna=16]", 32) if bits == 8 else ("i8[antenna=16]", 16)
        block = NOISE[:size]
        if path.suffix == ".npy":
            header = dict(descr="|u1", fortran_order=False, shape=(size // 1024, 1024))
            np.lib.format.write_array_header_1_0(file, header)
        elif path.suffix == ".fil":
            keys = {"HEADER_START": b"", "nchans": b"\0\4\0\0", "nbits": b"\x08\0\0\0", "HEADER_END": b""}
            file.writelines(struct.pack("<I", len(key)) + key.encode() + value for key, value in keys.items())
        for _ in range(size // len(block)):
            if path.suffix == ".raw":
                values = dict(OBSNCHAN=64, NPOL=4, BLOCSIZE=len(block), PKTFMT=path.stem)
                cards = [*(f"{key:8}= {value!r}" for key, value in values.items()), "END"]
                file.writelines(card.ljust(80).encode() for card in cards)
            file.write(block)
    return ("ci8[pol=2, channel=64]", 256) if path.suffix == ".raw" else ("u8[channel=1024]", 1024)


def processor_seconds(site: Site, line: str) -> float:
    _, status, usage = os.wait4((child := site.start(line)).pid, 0)
    assert status == 0, child.stderr.read()
    return usage.ru_utime + usage.ru_stime


def time_file(site: Site, name: str, megabytes: int) -> None:
    token, token_bytes = write_file(site.folder / name, megabytes << 20)
    (site.folder / "light.toml").write_text(PROGRAM.format(frame=frame_of(token_bytes), rate=1, token=token))
    runs, feeds = [], []
    for _ in range(3):
        runs.append(processor_seconds(site, f"run light.toml --threads 1 --input antennas={name}"))
        site.retune("submit light.toml")
        feeds.append(processor_seconds(site, f"feed antennas --from {name}"))
        site.retune("stop --discard-unread")
    print(
        f"{name:11} run {min(runs):.3f} to {max(runs):.3f}, feed {min(feeds):.3f} to {max(feeds):.3f} core-seconds"
    )
    (site.folder / name).unlink()


def main(what: str, megabytes: str, antennas: str = "32", *layouts: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        site = Site(Path(folder))
        try:
            site.up("--nodes 2 --cores 1 --memory 512MiB --disk 2GiB")
            if what == "gateway":
                for layout in layouts or LAYOUTS:
                    time_gateway(site, layout, int(megabytes), int(antennas))
            else:
                for name in ["plain.npy", "bits8.vdif", "bits2.vdif", "1SFA.raw", "SIMPLE.raw", "bits8.fil"]:
                    time_file(site, name, int(megabytes))
        finally:
            site.close()


if __name__ == "__main__":
    main(*sys.argv[1:])
