"""The rate that one gateway takes with no loss, and what it passes on beyond that.

RETUNE=target/release/retune python3 bench/gateway_rate.py 1000 3000 5000

Each rate, in MB/s, gets a fresh cluster in memory, with a program that costs the nodes next to nothing.
The gateway has the last of this process's cores to itself. The senders and the nodes share the others.
"""

import argparse
import collections
import json
import multiprocessing
import os
import socket
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import spead2.send
from gateway import Gateway, Site, immediates, kernel_drops

HEADER_BYTES, UDP_SEGMENT, FRAME, CHECKED_EVERY = 64, 103, 65536, 4096
BURST_SECONDS = 0.002
"""A sender that is late sends so much at once."""
PROGRAM = """
frame = {frame}
parameters = {{sample_rate = {sample_rate}}}
inputs.antennas = "ci8[antenna={antennas}]"
inputs.arrived = {{token = "u8[antenna={antennas}]", every = 512}}
stages.decimate = {{from = "antennas", by = {every}}}
stages.min = {{from = "arrived", over = {flags}}}
outputs = {{first = "decimate", real = "min"}}
"""


def noise(options: argparse.Namespace) -> np.ndarray:
    """As `[antenna][byte]`. Each heap has these, with the low bits of its number in the first."""
    return np.random.default_rng(0).integers(-20, 20, (options.antennas, options.payload), np.int8)


def descriptors(payload: int) -> bytes:
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    items.add_item(0x3300, "samples", "", shape=(payload // 2, 1, 2), dtype=np.int8)
    return bytes(next(iter(spead2.send.PacketGenerator(items.get_heap(), 1 << 40, 9000))))


def send(
    options: argparse.Namespace,
    address: tuple[str, int],
    first: int,
    began: float,
    interval: float,
    rounds: int,
) -> float:
    """Sends a one-packet heap of each of its antennas in each round, by the clock. Returns how long that took."""
    antennas, payload = range(first, options.antennas, options.senders), options.payload
    packets = np.zeros(len(antennas), [("words", ">u8", HEADER_BYTES // 8), ("samples", "i1", payload)])
    words, packets["samples"] = packets["words"], noise(options)[antennas]
    for index, antenna in enumerate(antennas):
        items = {1: antenna + 1, 2: payload, 3: 0, 4: payload, 0x1600: 0, 0x3101: antenna}
        words[index] = [0x5304_0206_0000_0007, *immediates(items), 0x3300 << 48]
    step = np.array([0, options.antennas, 0, 0, 0, payload // 2, 0, 0], np.uint64)
    data, firsts = memoryview(packets.view(np.uint8)), packets["samples"][:, 0]
    size = packets.itemsize * (1 if options.single else 60_000 // packets.itemsize)
    messages = [data[start : start + size] for start in range(0, len(data), size)]
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.connect(address)
        sender.send(descriptors(payload))
        sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, packets.itemsize)
        due = 0.0
        for index in range(rounds):
            now = time.monotonic()
            due = max(began + index * interval, due + interval / options.catch_up, now - BURST_SECONDS)
            if due > now:
                time.sleep(due - now)
            firsts[:] = index % 16
            for message in messages:
                sender.send(message)
            words += step
        seconds = time.monotonic() - began
        time.sleep(0.5)  # A full socket would drop the stop.
        stop = {1: rounds * options.antennas + 1, 2: 0, 3: 0, 4: 0, 6: 2}
        sender.send(np.array([0x5304_0206_0000_0005, *immediates(stop)], ">u8").tobytes())
    return seconds


def seconds_by_thread(pid: int) -> collections.Counter[str]:
    """The processor time of a process, by the names of its threads."""
    seconds: collections.Counter[str] = collections.Counter()
    for path in [Path(f"/proc/{pid}/stat"), *Path(f"/proc/{pid}/task").glob("*/stat")]:
        name, rest = path.read_text().split("(", 1)[1].rsplit(")", 1)
        seconds[name if "task" in path.parts else "all"] += sum(map(int, rest.split()[11:13]))
    return seconds


def note_counts(gateway: Gateway, reports: list[tuple[float, dict[str, int]]]) -> None:
    reports.extend((time.monotonic(), json.loads(line)) for line in gateway.process.stdout)


def check(site: Site, options: argparse.Namespace) -> None:
    """Every sample that the program has passed on as real must be the one that was sent."""
    first, real = site.load("first.npy"), site.load("real.npy").astype(bool)
    heaps, offsets = np.divmod(np.arange(len(first)) * CHECKED_EVERY, options.payload // 2)
    sent = noise(options).reshape(options.antennas, -1, 2).swapaxes(0, 1)[offsets]
    sent[offsets == 0, :, 0] = heaps[offsets == 0, None] % 16
    assert real.any() and (first == sent)[real].all()


def measure(options: argparse.Namespace, megabytes: float, site: Site) -> dict[str, object]:
    cores, round_bytes = sorted(os.sched_getaffinity(0)), options.antennas * options.payload
    interval = round_bytes / megabytes / 1e6
    rounds = int(options.seconds / interval)
    reports: list[tuple[float, dict[str, int]]] = []
    shape = dict(antennas=options.antennas, frame=FRAME, every=CHECKED_EVERY, flags=CHECKED_EVERY // 512)
    (site.folder / "light.toml").write_text(
        PROGRAM.format(sample_rate=options.payload / 2 / interval, **shape)
    )
    try:
        os.sched_setaffinity(0, cores[: -options.cores])
        site.up(f"--nodes {options.nodes} --cores 1 --memory {options.memory} --disk {options.disk}")
        site.retune("submit light.toml")
        readers = [site.start(f"read {name} --to {name}.npy") for name in ("first", "real")]
        os.sched_setaffinity(0, cores[-options.cores :])
        gateway = Gateway(site, f"--origin 0 --close --report 0.2 --salvage-limit 1GB {options.gateway}")
        os.sched_setaffinity(0, cores[: -options.cores])
        with multiprocessing.Pool(options.senders) as pool:
            (listener := threading.Thread(target=note_counts, args=(gateway, reports), daemon=True)).start()
            time.sleep(options.warm_up)
            before, began = seconds_by_thread(gateway.process.pid), time.monotonic() + 0.2
            jobs = [(options, gateway.address, it, began, interval, rounds) for it in range(options.senders)]
            sending = pool.starmap_async(send, jobs)
            time.sleep(began + options.seconds - time.monotonic())
            spent, dropped = seconds_by_thread(gateway.process.pid) - before, kernel_drops(gateway.port)
            seconds = max(sending.get())
    finally:
        os.sched_setaffinity(0, cores)
    listener.join()
    counts = reports[-1][1]
    # At first the buffer hides an overload, and at the end it is emptied.
    (start, early), *_, (end, late) = [it for it in reports if 0.4 < (it[0] - began) / seconds < 1]
    for reader in readers:
        site.finish(reader)
    check(site, options)
    ticks = os.sysconf("SC_CLK_TCK") * options.seconds
    return {
        "sent": round(rounds * round_bytes / seconds / 1e6),
        "passed": round(2 * (late["real_samples"] - early["real_samples"]) / (end - start) / 1e6),
        "missing": f"{1 - 2 * counts['real_samples'] / (rounds * round_bytes):.4%}",
        "dropped by the kernel": dropped,
        **{name: counts[name] for name in ("late", "early", "overflowed", "unsaved") if counts[name]},
        "cores": {name: round(count / ticks, 2) for name, count in spent.most_common()},
        "core-seconds a GB offered": {
            name: round(count / ticks / (rounds * round_bytes / seconds / 1e9), 3)
            for name, count in spent.most_common()
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("rates", type=float, nargs="+")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument(
        "--warm-up", type=float, default=3, help="seconds in which processes touch their memory"
    )
    parser.add_argument("--antennas", type=int, default=64)
    parser.add_argument("--payload", type=int, default=8192, choices=[1024, 2048, 4096, 8192])
    parser.add_argument(
        "--single", action="store_true", help="send packets one by one, so that none are coalesced"
    )
    parser.add_argument("--catch-up", type=float, default=1.1, help="a late sender's multiple of its rate")
    parser.add_argument("--senders", type=int, default=4, help="processes")
    parser.add_argument("--cores", type=int, default=10, help="the gateway's")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--memory", default="1GiB", help="of each node")
    parser.add_argument("--disk", default="2GiB", help="of each node")
    parser.add_argument("--gateway", default="", help="more options for the gateway")
    options = parser.parse_args()
    for megabytes in options.rates:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
            site = Site(Path(folder))
            try:
                print(json.dumps(measure(options, megabytes, site)), flush=True)
            finally:
                site.close()


if __name__ == "__main__":
    main()
