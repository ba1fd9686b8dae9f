"""Stores a run whose gateway has lost heaps, and salvaged late ones. Run it as `stored_run.py`.

The gateway has six antennas. The other two are fed from files, and so are their flags.
"""

import json
import signal
import time

import numpy as np
from array_site import ANTENNAS, ROOT, wait_for
from digitisers import HEAP, Digitiser, Gateway
from stored_run import make_both

ORIGIN, HEARD, STRETCH, HEAPS_A_SECOND = 5 * HEAP, 6, 16, 10
READ, STORED, HEAPS = 8, 24, 32
"""How many heaps had been read, and how many stored, when the run was cut off; and how many there are."""
LOST, LATE, SILENT = {(3, 0), (12, 1)}, {(13, 2), (14, 2), (14, 5)}, {(16, 3), (STORED - 1, 4)}
"""Each is a heap's number and its antenna. A silent heap arrives, and is all zeros."""
PROGRAM = f"program.toml -D antennas={ANTENNAS} -D channels={STRETCH} -D taps=4 -D beams=2 -D integrate=16"
PROGRAM += f" -D sample_rate={HEAP * HEAPS_A_SECOND}"
OPTIONS = f"--slice antenna=0..{HEARD} --salvage salvage --buffer 16MiB"
FILES = f"--slice antenna={HEARD}..{ANTENNAS}"
READERS = ["read beams --to out/beams.npy", "read real --to out/real.npy"]


def described_digitisers(gateway):
    digitisers = [Digitiser(gateway.address, range(it, it + 1), ORIGIN, packet=8192) for it in range(HEARD)]
    for digitiser in digitisers:
        digitiser.describe()
    return digitisers


def send(digitisers, sky, heaps):
    began = time.monotonic()
    for heap in heaps:
        time.sleep(max(0, began + (heap - heaps.start) / HEAPS_A_SECOND - time.monotonic()))
        for antenna, digitiser in enumerate(digitisers):
            if (heap, antenna) not in LOST | LATE:
                digitiser.send(heap * HEAP, sky[heap * HEAP :])


def feed_files(site, part, options=""):
    """The files repeat each other."""
    for name in "antennas", "arrived":
        site.retune(f"feed {name} {FILES} --from {name}{part}.npy --again {options}")


def first_half(site, options):
    loop = np.random.default_rng(1).choice(np.int8([-3, 2]), (3 * HEAP, ANTENNAS, 2))
    sky = np.resize(loop, (HEAPS * HEAP, ANTENNAS, 2))
    for heap, antenna in SILENT:
        sky[heap * HEAP : (heap + 1) * HEAP, antenna] = 0
    flags = np.ones((len(sky) // STRETCH, ANTENNAS), np.uint8)
    sky[15 * HEAP : 15 * HEAP + STRETCH, HEARD] = flags[15 * HEAP // STRETCH, HEARD] = 0
    site.save("sky.npy", sky)
    for name, tokens, heap in ("antennas", sky, HEAP), ("arrived", flags, HEAP // STRETCH):
        for part, piece in enumerate(np.split(tokens[:, HEARD:], [READ * heap, STORED * heap])):
            site.save(f"{name}{part}.npy", piece)
    (site.folder / "program.toml").write_text(f"frame = {HEAP}\n{(ROOT / 'programs/live.toml').read_text()}")
    for folder in "out", "salvage":
        (site.folder / folder).mkdir()

    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune(f"submit {PROGRAM}")
    readers = [site.start(line) for line in READERS]
    feed_files(site, 0)
    gateway = Gateway(site, f"{OPTIONS} --origin {ORIGIN}")
    digitisers = described_digitisers(gateway)
    send(digitisers, sky, range(STORED))
    for heap, antenna in LATE:
        digitisers[antenna].send(heap * HEAP, sky[heap * HEAP :])
    wait_for("a part of the output", lambda: site.mark("floor") >= (READ - 1) * HEAP)
    for reader in readers:
        reader.kill()
    feed_files(site, 1)
    wait_for("all heaps", lambda: site.mark("ingested") >= STORED * HEAP)
    time.sleep(2)
    gateway.process.send_signal(signal.SIGTERM)
    assert gateway.counts()["late"] == len(LATE)
    (site.folder / "status.json").write_text(json.dumps(site.status()["run"], indent=1))


def second_half(site):
    """Dumps what is unread, with and without salvage. Then a gateway goes on by the origin that the slice remembers."""
    unread = f"--from {READ * HEAP} --to {STORED * HEAP}"
    site.retune(f"dump antennas {unread} -o out/stored.npy")
    site.retune(f"dump antennas {unread} --salvage salvage -o out/salvaged.npy")
    site.retune(f"dump arrived {unread} -o out/flags.npy")
    assert str(ORIGIN) in site.refusal(f"gateway antennas --listen 127.0.0.1:0 {OPTIONS} --origin 0")

    readers = [site.start(line) for line in READERS]
    gateway = Gateway(site, f"{OPTIONS} --playback --wait 2 --close")
    digitisers = described_digitisers(gateway)
    send(digitisers, site.load("sky.npy"), range(STORED, HEAPS))
    feed_files(site, 2, "--close")
    for digitiser in digitisers:
        digitiser.stop()
    for client in gateway.process, *readers:
        site.finish(client)


if __name__ == "__main__":
    make_both("gateway", first_half, second_half)
