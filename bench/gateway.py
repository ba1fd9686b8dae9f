"""How fast one gateway takes SPEAD from spead2, and whether a dump disturbs the stream.

RETUNE=target/release/retune python3 bench/gateway.py MB_PER_SECOND [ANTENNAS [ANTENNAS_IN_A_HEAP]]

The environment variable PAYLOAD sets how many bytes of samples each packet carries.
With --bare, a receiver that only reads its socket takes the gateway's place, to show what the system itself loses.
The receiver has the last two of this process's cores to itself. Give it a dozen more for the senders and the nodes.
"""

import contextlib
import multiprocessing
import os
import socket
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import spead2.send

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/kit"))
from array_site import Site  # noqa: E402
from digitisers import Gateway  # noqa: E402

SECONDS, DUMP_AT, DUMP_BYTES, HEAP_BYTES = 14, 8, 500 * 10**6, 1 << 17
SENDERS, CORES = 8, 2
"""One process cannot send 1 GB/s. The gateway is held to so many cores."""
NODES = 8
HEADER_BYTES = 64
PACKET_BYTES = HEADER_BYTES + int(os.environ.get("PAYLOAD", "8808"))


def send(address, rate, antennas, width, began):
    """Sends the heaps of these `antennas` at `rate` bytes a second, and returns the rate that it reached."""
    config = spead2.send.StreamConfig(max_packet_size=PACKET_BYTES, rate=rate, max_heaps=len(antennas))
    stream = spead2.send.UdpStream(spead2.ThreadPool(), [address], config)
    samples, number = HEAP_BYTES // 2 // width, dict(shape=(), format=[("u", 48)])
    items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
    timestamp = items.add_item(0x1600, "timestamp", "", **number)
    antenna = items.add_item(0x3101, "antenna", "", **number)
    voltages = np.random.default_rng(0).integers(-20, 20, HEAP_BYTES, np.int8)
    items.add_item(0x3300, "samples", "", shape=voltages.shape, dtype=np.int8, value=voltages)
    time.sleep(max(0, began - time.monotonic()))
    length = int(rate * SECONDS / len(antennas) / 2)
    for first in range(0, length, samples):
        heaps = []
        for antenna.value in antennas[::width]:
            timestamp.value = first
            heap = items.get_heap(descriptors="none", data="all")
            heap.repeat_pointers = True
            heaps.append(spead2.send.HeapReference(heap))
        stream.send_heaps(heaps, spead2.send.GroupMode.SERIAL)
    stream.send_heap(items.get_end())
    return rate * SECONDS / (time.monotonic() - began)


def note_arrivals(pipe, times):
    while os.read(pipe.fileno(), 1 << 20):
        times.append(time.monotonic())


@contextlib.contextmanager
def on_receivers_cores():
    """What is started within runs on the last cores, and all that is started afterwards on the others."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-CORES:])
    yield
    os.sched_setaffinity(0, cores[:-CORES])


def send_all(address, megabytes, antennas, width):
    """Returns the rate that the senders reached, and the packets that the kernel dropped."""
    share, began = antennas // SENDERS, time.monotonic() + 0.5
    groups = [range(first, first + share) for first in range(0, antennas, share)]
    with multiprocessing.Pool(SENDERS) as pool:
        sent = sum(
            pool.starmap(send, [(address, megabytes * 1e6 / SENDERS, it, width, began) for it in groups])
        )
    return sent, kernel_drops(address[1])


def kernel_drops(port: int) -> int:
    sockets = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    return sum(int(row[-1]) for row in sockets if row[1].endswith(f":{port:04X}"))


def immediates(items: dict[int, int]) -> list[int]:
    return [1 << 63 | item << 48 | value for item, value in items.items()]


def cores_used(pid, seconds=SECONDS):
    """By the process itself, and by the kernel for it."""
    ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return [int(count) / os.sysconf("SC_CLK_TCK") / seconds for count in ticks]


def discard(receiver):
    packet = bytearray(1 << 16)
    while True:
        receiver.recv_into(packet)


def bare(megabytes, antennas=32, width=1):
    receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 20)
    receiver.bind(("127.0.0.1", 0))
    with on_receivers_cores():
        process = multiprocessing.Process(target=discard, args=[receiver], daemon=True)
        process.start()
    sent, dropped = send_all(receiver.getsockname(), megabytes, antennas, width)
    print(f"sent {sent / 1e6:.0f} MB/s; the kernel dropped {dropped} packets")
    print("the receiver took {:.2f} cores itself and {:.2f} in the kernel".format(*cores_used(process.pid)))


def main(megabytes, antennas=32, width=1):
    cores = os.sched_getaffinity(0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        site, times, dump = Site(Path(folder)), [], []
        try:
            shape = dict(antennas=antennas, channels=1024, taps=8, beams=8, integrate=64)
            shape["sample_rate"] = megabytes * 1e6 / antennas / 2
            os.sched_setaffinity(0, sorted(cores)[:-CORES])
            site.submit("live", "--keep 3", nodes=NODES, disk="2GiB", **shape)
            os.sched_setaffinity(0, cores)
            with on_receivers_cores():
                gateway = Gateway(site, f"--close --report 100 --heap-antennas {width}")
            site.start("read real --to real.npy")
            reader = threading.Thread(
                target=note_arrivals, args=(site.start("read beams --to -").stdout, times)
            )
            reader.start()

            def take_dump():
                size = min(DUMP_BYTES, megabytes * 10**6)  # Only three seconds are kept.
                line = f"dump --from {site.mark('ingested') - size // antennas // 2} -o dump.dada"
                dump.extend([time.monotonic(), site.retune(line), time.monotonic()])

            threading.Timer(DUMP_AT, take_dump).start()
            sent, dropped = send_all(gateway.address, megabytes, antennas, width)
            own, kernel = cores_used(gateway.process.pid)
            counts = gateway.counts()
            reader.join()
            dumped = (site.folder / "dump.dada").stat().st_size
        finally:
            site.close()
    lost = counts["missing_samples"] / (counts["missing_samples"] + counts["real_samples"])
    gaps, ends = np.diff(times), np.array(times[1:])
    during, steady = (ends > dump[0]) & (ends < dump[2] + 0.5), (ends > times[0] + 2) & (ends < times[-1] - 1)
    print(f"sent {sent / 1e6:.0f} MB/s; missing {lost:.3%}; the kernel dropped {dropped} packets")
    print(f"the gateway took {own:.2f} cores itself and {kernel:.2f} in the kernel")
    print(counts)
    print(f"dumped {dumped / 1e6:.0f} MB in {dump[2] - dump[0]:.2f} s; longest gap in output", end=" ")
    print(f"{gaps[during].max():.3f} s then, {gaps[steady & ~during].max():.3f} s otherwise")


if __name__ == "__main__":
    # `--bare` shows what the system itself loses: none at 1,029 MB/s in one run, and 0.65% at 933 in another.
    # Off because it measures no gateway. Turn it on when a gateway loses packets. See journal/gateway.md.
    numbers = [int(word) for word in sys.argv[1:] if not word.startswith("--")]
    (bare if "--bare" in sys.argv else main)(*numbers)
