"""Stores a run whose gateway has refused a sender, and left a note of that on the nodes. Run it as `stored_run.py`.

The next gateway hears no descriptors and has another salvage folder, so only the note can tell it.
"""

import signal
import time

import numpy as np
from array_site import ANTENNAS, ROOT, wait_for
from digitisers import HEAP, Digitiser, Gateway
from stored_gateway import HEAPS_A_SECOND, PROGRAM, READERS
from stored_run import make_both

REFUSED, STORED, HEAPS = 3, 8, 16
"""The antenna that sends unsigned samples, how many heaps had been stored at the cut, and how many there are."""
SKY = np.resize(
    np.random.default_rng(1).choice(np.int8([-3, 2]), (HEAP, ANTENNAS, 2)), (HEAPS * HEAP, ANTENNAS, 2)
)


def digitisers_of(gateway):
    digitisers = [Digitiser(gateway.address, range(it, it + 1), packet=8192) for it in range(ANTENNAS)]
    digitisers[REFUSED].items.add_item(0x3300, "samples", "Unsigned", shape=(HEAP, 1, 2), dtype=np.uint8)
    return digitisers


def send(gateway, digitisers, heaps):
    for heap in heaps:
        for antenna, digitiser in enumerate(digitisers):
            samples = SKY[heap * HEAP :][:HEAP]
            digitiser.send(heap * HEAP, samples.view(np.uint8) ^ 0x80 if antenna == REFUSED else samples)
        gateway.catch_up()
        time.sleep(1 / HEAPS_A_SECOND)


def start_gateway(site, salvage, options):
    (site.folder / salvage).mkdir()
    return Gateway(site, f"--salvage {salvage} --buffer 16MiB --playback --wait 5 {options}")


def first_half(site, options):
    (site.folder / "program.toml").write_text(f"frame = {HEAP}\n{(ROOT / 'programs/live.toml').read_text()}")
    (site.folder / "out").mkdir()
    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune(f"submit {PROGRAM}")
    gateway = start_gateway(site, "first", "--origin 0")
    digitisers = digitisers_of(gateway)
    for digitiser in digitisers:
        digitiser.describe()
    send(gateway, digitisers, range(STORED))
    wait_for("all heaps", lambda: site.mark("ingested") >= STORED * HEAP)
    gateway.process.send_signal(signal.SIGTERM)
    gateway.counts()
    assert any(site.folder.glob("first/refused-*.json"))


def second_half(site):
    readers = [site.start(line) for line in READERS]
    gateway = start_gateway(site, "second", "--close")
    digitisers = digitisers_of(gateway)
    send(gateway, digitisers, range(STORED, HEAPS))
    for digitiser in digitisers:
        digitiser.stop()
    for client in gateway.process, *readers:
        site.finish(client)


if __name__ == "__main__":
    make_both("refusal", first_half, second_half)
