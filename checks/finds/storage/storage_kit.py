"""What the storage finds share."""

import contextlib
import ctypes
import os
import socket
import subprocess
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from durability_kit import allow, await_state
from testbed import RETUNE, eventually, free_port, require

import retune


def start_nodes(bed, hosts, *options, credentials=False, data=None):
    """Starts a controller, and node n<i> on `hosts[i]`. The flags of storage_disk.c work on their disks."""
    allow(150)
    library = bed.folder / "disk.so"
    source = Path(__file__).with_name("storage_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    bed.write_files(credentials=credentials)
    bed.spawn("controller", bed.command("controller", "--dir", bed._data / "controller"))
    bed.cluster, bed.names = retune.Cluster(bed.file), [f"n{index}" for index in range(len(hosts))]
    for name, host in zip(bed.names, hosts, strict=False):
        shim = SimpleNamespace(environment={"LD_PRELOAD": str(library), "DISK_FLAGS": str(bed.folder / name)})
        identity = ["--name", name, "--host", host, "--dir", (data or bed._data) / name, "--cores", "1"]
        bed.spawn(name, bed.command("node", *identity, *options), shim)
        await_state(bed, "up", name)
    return bed.cluster


def slow_down(bed, name, kind, milliseconds):
    """`kind` is "reads" or "syncs"."""
    (bed.folder / f"{name}.{kind}").write_text(str(milliseconds))


def program(frame, lanes, has_state=False):
    """Its output `out` is its input `x`, or with state the running sum of that."""
    made = retune.Program(frame=frame)
    x = made.input("x", f"i32[lane={lanes}]")
    made.output("out", made.stage("accumulate", x, overflow="wrap") if has_state else made.stage("copy", x))
    return made


def samples(tokens, lanes):
    """They do not pack."""
    return np.random.default_rng(0).integers(-(2**31), 2**31, (tokens, lanes), np.int32)


class CuttableLink:
    """A relay on loopback to one port. While it is cut, it ends its connections and refuses new ones."""

    def __init__(self, port):
        self.port, self._target, self._is_cut, self._sockets = free_port(), port, False, []
        threading.Thread(
            target=self._accept, args=(socket.create_server(("127.0.0.1", self.port)),), daemon=True
        ).start()

    def cut(self):
        self._is_cut = True
        self._end(self._sockets)

    def heal(self):
        self._is_cut = False

    def copy_of(self, cluster_file):
        """A cluster file with the same credentials, whose way to the controller is this link."""
        path = cluster_file.with_name(f"relayed-{cluster_file.name}")
        path.write_text(
            cluster_file.read_text().replace(f"127.0.0.1:{self._target}", f"127.0.0.1:{self.port}")
        )
        path.chmod(0o600)
        return path

    def _accept(self, listener):
        while True:
            near, _ = listener.accept()
            try:
                if self._is_cut:
                    raise ConnectionRefusedError
                far = socket.create_connection(("127.0.0.1", self._target))
            except OSError:
                near.close()
                continue
            self._sockets += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pass_on, args=ends, daemon=True).start()

    def _pass_on(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        self._end([source, sink])

    @staticmethod
    def _end(sockets):
        for end in list(sockets):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def start_behind_an_uplink(bed, rate, *options, names="a0 a1 b0 b1 c0 c1"):
    """A name's first letter is its host. Host `a` is a network namespace whose link carries `rate` each way.

    This process moves into a namespace of its own. Returns the words that run a command on host `a`.
    """
    allow(150)
    require(ctypes.CDLL(None).unshare(0x40000000) == 0, "the right to make network namespaces")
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
