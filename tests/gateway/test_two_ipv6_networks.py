"""Two IPv6 networks, each with its own gateway on one machine."""

import subprocess
import sys
import time

import numpy as np
import pytest
from namespaces import Machines, run
from testbed import eventually, require

NAMES = ["antennas", "arrived", "other", "other_arrived"]
PROGRAM = "frame = 4096\n[inputs]\n"
PROGRAM += "".join(
    f'{a} = "ci8[antenna=1]"\n{b} = {{ token = "u8[antenna=1]", every = 256 }}\n'
    for a, b in [NAMES[:2], NAMES[2:]]
)
PROGRAM += "[stages]\n" + "".join(f'c_{it} = {{ kind = "copy", from = "{it}" }}\n' for it in NAMES)
PROGRAM += "[outputs]\n" + "".join(f'c_{it} = "c_{it}"\n' for it in NAMES)
DIGITISER = """
import socket, struct, sys, time
group, value = sys.argv[1], int(sys.argv[2])
out, index = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM), socket.if_nametoindex("to-head")
out.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_IF, index)
print(flush=True), sys.stdin.read()
for heap in range(320):
    words = [1 << 63 | id << 48 | it for id, it in {1: heap + 1, 2: 512, 3: 0, 4: 512, 0x1600: 256 * heap}.items()]
    head = struct.pack(">4B2H6Q", 0x53, 4, 2, 6, 0, 6, *words, 0x3300 << 48)
    out.sendto(head + bytes([value]) * 512, (group, 7148, 0, index))
    time.sleep(0.002)
"""


def two_networks(bed, groups, is_scoped):
    with Machines("head", "a", "b") as machines:
        for number, name in enumerate("ab", 1):
            machines.join("head", name, f"10.77.{number}")
            machines.ip("head", f"address add fd77:{number}::1/64 dev to-{name} nodad")
            machines.ip(name, f"address add fd77:{number}::2/64 dev to-head nodad")
        bed.write_files(credentials=True)

        def command(*words):
            return machines.on("head", *bed.command(*words))

        def shows(text, count):
            return eventually(lambda: run(*command("status", "--json")).stdout.count(text) == count, 20)

        bed.spawn("controller", command("controller", "--dir", bed.folder / "data/controller"))
        for name in ["n0", "n1"]:
            sizes = ["--listen", "127.0.0.1:0", "--cores", 1, "--memory", "128MiB", "--disk", "128MiB"]
            bed.spawn(name, command("node", "--name", name, "--dir", bed.folder / "data" / name, *sizes))
        (bed.folder / "two.toml").write_text(PROGRAM)
        require(shows('"state": "up"', 2), "nodes")
        require(run(*command("submit", bed.folder / "two.toml")).returncode == 0, "a run")
        senders = []
        for value, (machine, group) in enumerate(zip("ab", groups, strict=True), 1):
            input, flags = NAMES[2 * value - 2 :][:2]
            index = run("ip", "-n", machines.names["head"], "link", "show", f"to-{machine}").stdout.split(
                ":"
            )[0]
            if not is_scoped:  # "as the system routes it"
                machines.ip("head", f"-6 route replace multicast {group}/128 dev to-{machine} table local")
            listen = f"[{group}%{index}]:7148" if is_scoped else f"[{group}]:7148"
            where = ["--listen", listen, "--salvage", bed.folder, "--senders", "::/0"]
            bed.spawn(
                input,
                command("gateway", input, "--flags", flags, "--layout=plain", "--buffer", "16MiB", *where),
            )
            require(shows('"active": true', value), "a gateway")
            sender = machines.on(machine, sys.executable, "-c", DIGITISER, group, value)
            senders.append(subprocess.Popen(sender, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        time.sleep(2)
        [sender.stdout.readline() for sender in senders]
        [sender.stdin.close() for sender in reversed(senders)]
        require([sender.wait(30) for sender in senders] == [0, 0], "the digitisers to send")
        time.sleep(2)
        found = []
        for value, pair in enumerate([NAMES[:2], NAMES[2:]], 1):
            if any(
                [
                    run(*command("dump", it, "--from", 0, "-o", bed.folder / f"{it}.npy")).returncode
                    for it in pair
                ]
            ):
                found.append("nothing stored")
                continue
            samples, flags = (np.load(bed.folder / f"{it}.npy") for it in pair)
            real = samples[: 256 * len(flags) : 256, 0, 0][flags[:, 0] == 1]
            found.append({"own": int((real == value).sum()), "foreign": int((real != value).sum())})
    assert found == [{"own": 320, "foreign": 0}] * 2, str(found)


def test_privileged_one_group_routed_to_each_interface(bed):
    two_networks(bed, ["ff15::10", "ff15::10"], False)


@pytest.mark.parametrize("second", ["ff12::10", "ff12::11"])
def test_privileged_groups_that_name_their_interface(bed, second):
    two_networks(bed, ["ff12::10", second], True)


def test_privileged_control_two_routed_groups(bed):
    two_networks(bed, ["ff15::10", "ff15::11"], False)
