"""A cluster of which one host lies behind a slow link."""

import contextlib
import ctypes
import os
import subprocess

from durability_kit import allow, await_state
from testbed import RETUNE, eventually, require

import retune

CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def own_network():
    """Moves this thread, and what it starts, into a new network namespace."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as old:
        require(libc.unshare(CLONE_NEWNET) == 0, "the right to make network namespaces")
        try:
            yield
        finally:
            libc.setns(old.fileno(), CLONE_NEWNET)


def start_behind_an_uplink(bed, rate, *options, names="a0 a1 b0 b1 c0 c1"):
    """A name's first letter is its host. Host `a` is a network namespace whose link carries `rate` each way.

    Call it within `own_network`. Returns the words that run a command on host `a`.
    """
    allow(150)
    bed.spawn("machine", ["unshare", "--net", "sleep", "600"])
    pid = bed.processes["machine"].pid
    require(
        eventually(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/thread-self/ns/net"), 5),
        "a namespace",
    )
    on_a = ["nsenter", "--net", "-t", str(pid)]
    subprocess.run(f"ip link add wire type veth peer name wire netns {pid}".split(), check=True)
    for prefix, address in (([], "10.0.0.1"), (on_a, "10.0.0.2")):
        steps = ["ip link set lo up", f"ip address add {address}/24 dev wire", "ip link set wire up"]
        steps += [f"tc qdisc add dev wire root tbf rate {rate} burst 256kb latency 20ms"] if rate else []
        for step in steps:
            subprocess.run([*prefix, *step.split()], check=True)
    subprocess.run(
        [RETUNE, "init", "--dir", bed.folder, "--controllers", "10.0.0.1:7400"],
        check=True,
        capture_output=True,
    )
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.names = names.split()
    for port, name in enumerate(bed.names, 7401):
        prefix, address = (on_a, "10.0.0.2") if name[0] == "a" else ([], "10.0.0.1")
        identity = [
            "--name",
            name,
            "--host",
            name[0],
            "--dir",
            bed._data / name,
            "--listen",
            f"{address}:{port}",
        ]
        bed.spawn(name, prefix + bed.command("node", *identity, "--cores", "1", *options))
    bed.cluster = retune.Cluster(bed.file)
    await_state(bed, "up", *bed.names)
    return on_a
