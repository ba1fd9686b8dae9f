"""Two networks that use one multicast group."""

import subprocess
import sys
import time

import numpy as np
from namespaces import Machines, run
from testbed import eventually, require

PROGRAM = """frame = 4096
[inputs]
antennas = "ci8[antenna=1]"
arrived = { token = "u8[antenna=1]", every = 256 }
other = "ci8[antenna=1]"
other_arrived = { token = "u8[antenna=1]", every = 256 }
[stages]
a = { kind = "copy", from = "antennas" }
b = { kind = "copy", from = "arrived" }
c = { kind = "copy", from = "other" }
d = { kind = "copy", from = "other_arrived" }
[outputs]
a = "a"
b = "b"
c = "c"
d = "d"
"""
DIGITISER = """
import sys, time, numpy as np, spead2, spead2.send
group, interface, value = sys.argv[1:]
stream = spead2.send.UdpStream(spead2.ThreadPool(), [(group, 7148)], spead2.send.StreamConfig(), ttl=1, interface_address=interface)
items = spead2.send.ItemGroup(flavour=spead2.Flavour(4, 64, 48, 0))
stamp = items.add_item(0x1600, "timestamp", "", shape=(), format=[("u", 48)])
items.add_item(0x3300, "samples", "", shape=(256, 1, 2), dtype=np.int8, value=np.full((256, 1, 2), int(value), np.int8))
print(flush=True), sys.stdin.read()
for heap in range(320):
    stamp.value = 256 * heap
    stream.send_heap(items.get_heap(descriptors="none", data="all"))
    time.sleep(0.002)
"""


def two_networks(bed, other_group):
    """Two arrays have a network each, and a gateway each on one machine."""
    with Machines("head", "a", "b") as machines:
        machines.join("head", "a", "10.77.1"), machines.join("head", "b", "10.77.2")
        bed.write_files(credentials=True)

        def command(*words):
            return machines.on("head", *bed.command(*words))

        bed.spawn("controller", command("controller", "--dir", bed.folder / "data/controller"))
        for name in ["n0", "n1"]:
            sizes = ["--cores", 1, "--memory", "128MiB", "--disk", "128MiB"]
            bed.spawn(
                name,
                command(
                    "node",
                    "--name",
                    name,
                    "--dir",
                    bed.folder / "data" / name,
                    "--listen",
                    "127.0.0.1:0",
                    *sizes,
                ),
            )
        (bed.folder / "two.toml").write_text(PROGRAM)
        require(
            eventually(lambda: run(*command("status", "--json")).stdout.count('"state": "up"') == 2, 20),
            "nodes",
        )
        submitted = run(*command("submit", bed.folder / "two.toml"))
        require(submitted.returncode == 0, submitted.stderr)
        arrays = [
            ("a", "antennas", "arrived", "239.10.0.0", "10.77.1", 1),
            ("b", "other", "other_arrived", other_group, "10.77.2", 2),
        ]
        senders = []
        for machine, input, flags, group, subnet, value in arrays:
            where = ["--listen", f"{group}:7148", "--interface", f"{subnet}.1", "--salvage", bed.folder]
            where += ["--senders", "0.0.0.0/0"]
            bed.spawn(
                input,
                command("gateway", input, "--flags", flags, "--layout=plain", "--buffer", "16MiB", *where),
            )
            sender = machines.on(machine, sys.executable, "-c", DIGITISER, group, f"{subnet}.2", value)
            senders.append(subprocess.Popen(sender, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        require(
            eventually(lambda: run(*command("status", "--json")).stdout.count('"active": true') == 2, 20),
            "gateways",
        )
        [sender.stdout.readline() for sender in senders]
        [sender.stdin.close() for sender in reversed(senders)]
        require([sender.wait(30) for sender in senders] == [0, 0], "the digitisers to send")
        time.sleep(1)
        dumps = {}
        for input in ["antennas", "arrived", "other", "other_arrived"]:
            dumped = run(*command("dump", input, "--from", 0, "-o", bed.folder / f"{input}.npy"))
            require(dumped.returncode == 0, dumped.stderr)
            dumps[input] = np.load(bed.folder / f"{input}.npy")
    wrong = [
        int(
            ((dumps[input][: 256 * len(dumps[flags]) : 256, 0, 0] != value) & (dumps[flags][:, 0] == 1)).sum()
        )
        for _, input, flags, _, _, value in arrays
    ]
    require(dumps["arrived"].sum() > 300, "the heaps to arrive")
    assert wrong == [0, 0], (
        f"of 320 heaps in each input, {wrong} are the other network's, and are flagged as real"
    )


def test_privileged_a_gateway_hears_its_group_only_on_its_interface(bed):
    two_networks(bed, "239.10.0.0")
