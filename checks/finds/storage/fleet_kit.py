"""A cluster of real processes in a network of its own, whose machines can be killed, rebooted, wiped and cut off.

It needs root, `nft` and `ip`. The calling process moves into that network, so each test needs a process of its own.
"""

import ast
import ctypes
import os
import select
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
from testbed import RETUNE, Call, eventually, require

import retune

HERE = Path(__file__).parent
FRAME, LANES = 512, 8
NEW_NETWORK, NEW_MOUNTS = 0x40000000, 0x20000


def samples(first, end, life=1, lanes=range(LANES)):
    """Whole numbers that are never zero. `sample // 256` says which life of a source sent them."""
    tokens, lanes = np.arange(first, end, dtype=np.uint64)[:, None], np.array(lanes, np.uint64)
    mixed = (tokens * np.uint64(128) + lanes + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    mixed = ((mixed ^ mixed >> np.uint64(31)) * np.uint64(0xBF58476D1CE4E5B9)) >> np.uint64(40)
    return (mixed % np.uint64(255) + np.uint64(1 + 256 * life)).astype(np.float32)


def shell(line, given=None):
    done = subprocess.run(line, shell=True, input=given, capture_output=True, text=True)
    require(done.returncode == 0, f"`{line}` to succeed: {done.stderr}")


class Remote:
    """A Python client in a process of its own. It has `cluster`, and the names of this file."""

    LOOP = """
import sys, threading, warnings
from fleet_kit import *
warnings.simplefilter("ignore")
cluster = retune.Cluster(sys.argv[1])
for line in sys.stdin:
    try:
        value = None
        exec(eval(line))
    except Exception as error:
        value = f"{type(error).__name__}: {error}"
    print(repr(value), flush=True)
"""

    def __init__(self, fleet, name, machine, file):
        line = [sys.executable, "-c", self.LOOP, file]
        self.process = fleet.spawn(
            name, line, machine, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )

    def begin(self, statements):
        print(repr(statements), file=self.process.stdin, flush=True)

    def has_answered(self, seconds):
        return bool(select.select([self.process.stdout], [], [], seconds)[0])

    def answer(self, seconds=30):
        require(self.has_answered(seconds), "the client to answer")
        return ast.literal_eval(self.process.stdout.readline())

    def do(self, statements, seconds=30):
        """Returns what they put in `value`, or the text of their error."""
        self.begin(statements)
        return self.answer(seconds)


class Reading:
    """Reads an output on another thread."""

    def __init__(self, cluster, output="out", **options):
        self.consumer, self.arrays = cluster.read(output, **options), []
        self.call = Call(lambda: [self.arrays.append(array) for array in self.consumer])

    def count(self):
        return sum(map(len, self.arrays))

    def tokens(self):
        return np.concatenate(self.arrays)

    def withheld(self):
        return [(it.start, it.stop) for it in self.consumer.withheld]


class Fleet:
    """Node n<i> runs on the machine h<i>, unless it is told otherwise. The controller's machine is `head`."""

    def __init__(self, folder):
        require(ctypes.CDLL(None).unshare(NEW_NETWORK | NEW_MOUNTS) == 0, "the right to make namespaces")
        self.folder, self.data = Path(folder), Path(folder) / "data"
        self.data.mkdir(parents=True)
        shell("mount --make-rprivate /; ip link set lo up; mount -t tmpfs none /dev/shm")
        shell(f"mount -t tmpfs -o size=3g none {self.data}")
        self.file = self.folder / "cluster.toml"
        self.processes, self.lines, self.machine_of, self.numbers, self.cuts = {}, {}, {}, {"head": 10}, {}
        self.names = []

    def start(self, hosts, *, credentials=False, disk="128MiB", memory="256MiB", environment=lambda name: {}):
        hosts = [f"h{index}" for index in range(hosts)] if isinstance(hosts, int) else hosts
        self.disk, self.memory, self.environment = disk, memory, environment
        if credentials:
            shell(f"{RETUNE} init --dir {self.folder} --controllers 127.0.0.10:7400")
        else:
            self.file.write_text('name = "blocks"\ncontrollers = ["127.0.0.10:7400"]\n')
        self.apply_cuts()
        store = ["--dir", self.data / "control", "--mirror", self.data / "mirror"]
        self.spawn("controller", self.command("controller", *store), "head")
        for index, host in enumerate(hosts):
            self.add_node(f"n{index}", host)
        self.cluster = retune.Cluster(self.file)
        self.await_state("up", *self.names)
        return self.cluster

    def add_node(self, name, host):
        self.names.append(name)
        address = f"127.0.0.{self.number(host)}:{7500 + len(self.names)}"
        words = ["--name", name, "--host", host, "--dir", self.data / name, "--listen", address]
        words += ["--cores", "1", "--memory", self.memory, "--disk", self.disk]
        self.spawn(name, self.command("node", *words), host)

    def number(self, machine):
        """The last byte of its address, and the group of its processes."""
        return self.numbers.setdefault(machine, 10 + len(self.numbers))

    def command(self, *words):
        return [RETUNE, "-c", self.file, *map(str, words)]

    def run(self, *words, seconds=30):
        """Returns a command's exit status, and all that it printed on one line."""
        options = dict(stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        done = subprocess.run(
            self.command(*words), timeout=seconds, env=os.environ | {"NO_COLOR": "1"}, **options
        )
        return done.returncode, " ".join(word for word in done.stdout.split() if word not in "│|")

    def spawn(self, name, line, machine, **options):
        self.lines[name], self.machine_of[name] = line, machine
        path = os.pathsep.join([str(HERE), *sys.path])
        variables = {"NO_COLOR": "1", "PYTHONPATH": path, "OPENBLAS_NUM_THREADS": "1"} | self.environment(
            name
        )
        with open(self.folder / f"{name}.log", "a") as log:
            options = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log) | options
            process = subprocess.Popen(
                line, env=os.environ | variables, group=self.number(machine), **options
            )
        self.processes[name] = process
        return process

    def client(self, name, machine="desk", file=None):
        return Remote(self, name, machine, file or self.file)

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def pause(self, *names):
        self.signal(signal.SIGSTOP, *names)

    def wake(self, *names):
        self.signal(signal.SIGCONT, *names)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.processes[name].wait()

    def restart(self, *names):
        for name in names:
            self.spawn(name, self.lines[name], self.machine_of[name])

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.data / name, ignore_errors=True)

    def lose_shared_memory(self, *names):
        """As a reboot does. The manual allows that note to be deleted at any time."""
        for note in Path("/dev/shm").glob("retune-witnesses-*/*/note"):
            if any(f"{self.data / name}".encode() in note.read_bytes() for name in names):
                shutil.rmtree(note.parent)

    def cut(self, key, some, others, both_ways=True):
        """Drops what the first machines send to the others, until `heal`."""
        self.cuts[key] = [(some, others), (others, some)] if both_ways else [(some, others)]
        self.apply_cuts()

    def heal(self, key):
        self.cuts.pop(key, None)
        self.apply_cuts()

    def apply_cuts(self):
        marks = ",".join(f"{it} : {it}" for it in range(10, 60))
        lines = ["add table cuts", "delete table cuts", "add table cuts"]
        lines += [
            f"add chain cuts on_{it} {{ type filter hook {it} priority 0; }}" for it in ("input", "output")
        ]
        lines += [f"add rule cuts on_output ct mark 0 ct state new ct mark set meta skgid map {{{marks}}}"]
        for senders, receivers in (pair for pairs in list(self.cuts.values()) for pair in pairs):
            for diallers, listeners, way in (senders, receivers, "original"), (receivers, senders, "reply"):
                groups = ",".join(str(self.number(it)) for it in diallers)
                addresses = ",".join(f"127.0.0.{self.number(it)}" for it in listeners)
                rule = f"ct mark {{{groups}}} ct original ip daddr {{{addresses}}} ct direction {way} drop"
                lines += [f"add rule cuts on_input {rule}"]
        shell("nft -f -", "\n".join(lines))

    def nodes(self):
        return {it["name"]: it for it in self.cluster.status()["nodes"]}

    def of_run(self, field):
        return self.cluster.status()["run"][field]

    def waiting_for(self):
        return self.cluster.status()["waiting_for"]

    def await_state(self, state, *names):
        def are_so():
            return set(names) <= {name for name, it in self.nodes().items() if it["state"] == state}

        require(eventually(are_so, 40), f"{names} to be {state}")

    def is_all_clear(self):
        status = self.cluster.status()
        in_doubt = any(it["in_doubt"] for it in status["nodes"])
        return status["single_copies"] == 0 and status["stale_nodes"] == 0 and not in_doubt

    def await_all_clear(self):
        require(eventually(self.is_all_clear, 30), "status to show no single copy, stale node or doubt")

    def await_floor(self, position):
        require(eventually(lambda: self.of_run("floor") >= position, 20), "the output to be confirmed")

    def lost_frames(self):
        """The tokens that have been given up."""
        return [
            tuple(it) for loss in self.of_run("losses") for part in loss["input"] for it in part["tokens"]
        ]

    def close(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        subprocess.run(["umount", "--lazy", self.data])


def holders_of(fleet, first, end, life=1, lanes=range(LANES)):
    """The nodes whose files have these tokens."""
    wanted = samples(first, end, life, lanes).tobytes()
    return [name for name in fleet.names if wanted in (fleet.data / name / "blocks").read_bytes()]
