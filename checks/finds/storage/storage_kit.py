"""What the storage finds share."""

import contextlib
import socket
import subprocess
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from durability_kit import allow, await_state
from testbed import free_port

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
