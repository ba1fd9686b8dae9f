"""What the tests of this folder share."""

import os
import struct
import subprocess
from pathlib import Path

import numpy as np
from testbed import Call, require

import retune

PROJECT = Path(os.environ["RETUNE_PROJECT"])
GAIN = 'frame = 1024\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n[stages.gain]\nfrom = "x"\n[outputs]\nout = "gain"\n'


def run(*words, seconds=60, **options):
    words = [str(word) for word in words]
    return subprocess.run(
        words, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=seconds, **options
    )


def gain_program(folder):
    (folder / "gain.toml").write_text(GAIN)
    return retune.Program.load(folder / "gain.toml")


def stop(bed, name):
    bed.processes[name].terminate()
    bed.processes[name].wait()


def start(bed, name):
    bed.spawn(name, *bed._commands[name])


def output_for_ones(cluster, tokens, seconds=30):
    """Feeds ones to the end, and returns the first lane of the output. None if the cluster refuses or waits."""

    def work():
        with cluster.source("x") as source:
            source.send(np.ones((tokens, 4), np.float32))
            source.close()
        return np.concatenate(list(cluster.read("out")))[:, 0]

    call = Call(work)
    call.ends_within(seconds)
    return call.value


def flip(path, offset, bit):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << bit]), offset)


def live_leaves(data):
    """The byte ranges of the leaf pages that are in use, in etcd's database."""
    size = struct.unpack_from("<I", data, 24)[0]
    newest = max((0, size), key=lambda at: struct.unpack_from("<Q", data, at + 64))
    pages = [struct.unpack_from("<Q", data, newest + 32)[0]]
    while pages:
        at = pages.pop() * size
        kind, count, overflow = struct.unpack_from("<HHI", data, at + 8)
        for element in range(at + 16, at + 16 + 16 * count, 16):
            if kind == 1:
                pages.append(struct.unpack_from("<Q", data, element + 8)[0])
                continue
            is_bucket, position, key_bytes, _ = struct.unpack_from("<4I", data, element)
            if is_bucket and (root := struct.unpack_from("<Q", data, element + position + key_bytes)[0]):
                pages.append(root)
        if kind == 2:
            yield at, at + (overflow + 1) * size


def find_in_etcd(database, pattern):
    data = database.read_bytes()
    return [at for start, end in live_leaves(data) if (at := data.find(pattern, start, end)) >= 0]


class Machines:
    """Network namespaces that stand for machines. They have no route to anything else."""

    def __init__(self, *names):
        self.names = {name: f"guards-{os.getpid()}-{name}" for name in names}

    def __enter__(self):
        for name, namespace in self.names.items():
            require(run("ip", "netns", "add", namespace).returncode == 0, "the right to make namespaces")
            self.ip(name, "link set lo up")
        return self

    def __exit__(self, *_):
        for namespace in self.names.values():
            run("ip", "netns", "delete", namespace)

    def ip(self, name, words):
        done = run("ip", "-n", self.names[name], *words.split())
        require(done.returncode == 0, f"ip {words}: {done.stderr}")

    def join(self, first, second, subnet):
        """They get the addresses 1 and 2 of that subnet."""
        self.ip(first, f"link add to-{second} type veth peer name to-{first} netns {self.names[second]}")
        for number, (name, other) in enumerate([(first, second), (second, first)], 1):
            self.ip(name, f"address add {subnet}.{number}/24 dev to-{other}")
            self.ip(name, f"link set to-{other} up")

    def on(self, name, *words):
        return ["nsenter", f"--net=/run/netns/{self.names[name]}", *map(str, words)]
