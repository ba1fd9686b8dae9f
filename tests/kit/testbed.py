"""A cluster of real processes on loopback, and the clients that the tests share.

A test's verdict is an `AssertionError`. `NotStaged` means that it never got as far as a verdict.
"""

import os
import secrets
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import numpy as np

import retune
from witness import TimingFailure, assert_in_time

RETUNE = os.environ.get("RETUNE", "retune")
HERE = Path(__file__).parent
HANG_SECONDS = 180
"""What is this much overdue is not late, but hangs."""
# Tests harm a controller's only store on purpose. Unlike the flag, the variable also suits an earlier release.
SERVER_SETTINGS = {"NO_COLOR": "1", "RETUNE_NO_MIRROR": "1"}
_PORT_CLAIMS = []


class NotStaged(TimingFailure):
    """The test could not bring about the situation that it is to judge. Mend the test."""


def require(condition, what):
    if not condition:
        raise NotStaged(f"expected {what}")


def eventually(condition, seconds):
    """Whether `condition()` becomes true in time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def comes_within(condition, seconds):
    """Like `eventually`, for a timed test. A slow machine may excuse what is late, but not what never comes."""
    if eventually(condition, seconds):
        return True
    assert eventually(condition, HANG_SECONDS), f"it hangs: nothing has come after {seconds + HANG_SECONDS} s"
    return False


def noise(tokens, lanes):
    return np.random.default_rng(0).random((tokens, lanes), np.float32)


def free_port():
    """A port that nothing else takes before this test ends, even while the process that listens on it is down.

    It lies below the range from which the kernel picks. An abstract socket of its name keeps other tests off it.
    """
    while True:
        port, claim = 10_000 + secrets.randbelow(20_000), socket.socket(socket.AF_UNIX)
        try:
            claim.bind(f"\0retune-test-port-{port}")
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            claim.close()
        else:
            _PORT_CLAIMS.append(claim)
            return port


class Call:
    """Makes a call on another thread, since clients wait out an outage for ever."""

    def __init__(self, function, *arguments, **options):
        self.value = self.error = None

        def call():
            try:
                self.value = function(*arguments, **options)
            except Exception as error:
                self.error = error

        self._thread = threading.Thread(target=call, daemon=True)
        self._thread.start()

    def ends_within(self, seconds):
        self._thread.join(seconds)
        return not self._thread.is_alive()

    @property
    def refused(self):
        """Whether retune said no. Finding no controller is not a refusal."""
        is_refusal = isinstance(self.error, (retune.ClusterError, retune.ProgramError, ValueError))
        return is_refusal and not isinstance(self.error, retune.Unreachable)

    def result(self):
        if self.error:
            raise self.error
        return self.value


class Reader:
    """Reads an output on another thread, noting how far it has got and whether all was as `expected`."""

    def __init__(self, cluster, output="out", expected=None, **options):
        self.tokens, self.last_arrival, self.is_exact = 0, None, True

        def read():
            for array in cluster.read(output, **options):
                if expected is not None:
                    self.is_exact &= np.array_equal(array, expected[self.tokens :][: len(array)])
                self.tokens += len(array)
                self.last_arrival = time.monotonic()

        self.call = Call(read)


class Shim:
    """A library from shims/, to be preloaded. It counts the calls that it spoils."""

    def __init__(self, folder, name, **settings):
        library, self._hits = folder / f"{name}.so", folder / f"{name}.hits"
        source = HERE / f"shims/{name}.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        settings |= {"LD_PRELOAD": library, "SHIM_HITS": self._hits}
        self.environment = {key: str(value) for key, value in settings.items()}

    def hits(self):
        return self._hits.stat().st_size if self._hits.exists() else 0


class Testbed:
    """Owns every process of one test. Their logs stay in its folder; their data does not."""

    __test__ = False

    def __init__(self, folder, slowness=1):
        self.folder, self.slowness = folder, slowness
        self.file = folder / "cluster.toml"
        self.port = free_port()
        self.names, self.processes, self.cluster = [], {}, None
        self.closing = threading.Event()
        self._data = folder / "data"
        self._commands = {}
        self._supervisor = None
        self._long_waits = []
        self._threads = []
        # With a name of its own, no client left over from another test can join through a reused port.
        self._name = secrets.token_hex(8)

    def start(self, nodes, *, cores=1, memory="256MiB", disk="256MiB", credentials=False, etcd=False, shim=None):
        """Starts a controller and nodes n0, n1, ..., and returns a client."""
        self.write_files(credentials=credentials)
        store = ["--etcd", self._start_etcd()] if etcd else ["--dir", self._data / "controller"]
        self.spawn("controller", self.command("controller", *store))
        self.names = [f"n{index}" for index in range(nodes)]
        for name in self.names:
            identity = ["--name", name, "--host", name, "--dir", self._data / name]
            allowance = ["--cores", str(cores), "--memory", memory, "--disk", disk]
            self.spawn(name, self.command("node", *identity, *allowance), shim)
        self.cluster = retune.Cluster(self.file)
        require(eventually(lambda: self.nodes_that_are("up") == self.names, 20), "all nodes to come up")
        return self.cluster

    def write_files(self, *, credentials):
        """Writes the cluster file, and with `credentials` one more for each right."""
        if credentials:
            init = [RETUNE, "init", "--dir", self.folder, "--controllers", f"127.0.0.1:{self.port}"]
            subprocess.run(init, check=True, capture_output=True)
        else:
            self.write_cluster_file(self.file, self.port)

    def _start_etcd(self):
        require(shutil.which("etcd"), "etcd on the PATH")
        address, peer = f"127.0.0.1:{free_port()}", f"http://127.0.0.1:{free_port()}"
        flags = {
            "data-dir": self._data / "etcd",
            "listen-client-urls": f"http://{address}",
            "advertise-client-urls": f"http://{address}",
            "listen-peer-urls": peer,
            "initial-advertise-peer-urls": peer,
            "initial-cluster": f"default={peer}",
        }
        self.spawn("etcd", ["etcd", *(f"--{flag}={value}" for flag, value in flags.items())])
        return address

    def write_cluster_file(self, path, port):
        path.write_text(f'name = "{self._name}"\ncontrollers = ["127.0.0.1:{port}"]\n')

    def command(self, *arguments):
        return [RETUNE, "-c", self.file, *arguments]

    def run(self, *arguments, seconds=20):
        """Runs a `retune` command to its end, with nobody to answer a question."""
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True}
        return subprocess.run(self.command(*arguments), timeout=seconds, **options)

    def spawn(self, name, command, shim=None):
        self._commands[name] = (command, shim)
        environment = os.environ | SERVER_SETTINGS | (shim.environment if shim else {})
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=log, env=environment
            )

    def supervise(self):
        """From now on restarts any node that exits, as a service manager would."""

        def watch():
            while not self.closing.wait(0.2):
                for name in self.names:
                    if self.processes[name].poll() is not None:
                        self.spawn(name, *self._commands[name])

        self._supervisor = Call(watch)

    def signal(self, names, number):
        for name in names:
            self.processes[name].send_signal(number)

    def crashed(self):
        """The names of the processes that have ended by a panic or a bad access."""
        return [name for name, it in self.processes.items() if it.poll() in (101, -signal.SIGABRT, -signal.SIGSEGV)]

    def close(self):
        self.closing.set()
        if self._supervisor:
            self._supervisor.ends_within(1)
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        shutil.rmtree(self._data, ignore_errors=True)

    def copying(self, frame, lanes):
        """A program whose output `out` equals its input `x`."""
        path = self.folder / "copy.toml"
        path.write_text(
            f'frame = {frame}\n[inputs]\nx = "f32[lane={lanes}]"\n'
            '[stages.y]\nkind = "scale"\nfrom = "x"\nby = 1.0\n[outputs]\nout = "y"\n'
        )
        return retune.Program.load(path)

    def keep_feeding(self, tokens, times_a_second, input="x", source=None):
        source = source or self.cluster.source(input)

        def feed():
            due = time.monotonic()
            while not self.closing.wait(max(0, due - time.monotonic())):
                source.send(tokens)
                due += 1 / times_a_second

        self.in_background(feed)

    def in_background(self, function):
        """Runs it on a thread that nobody waits for. `comes_within` tells of its error."""
        self._threads.append((function.__name__, Call(function)))

    def comes_within(self, condition, seconds):
        """Like the function, but a hang shows what the cluster waits for, and which threads have failed."""
        try:
            return comes_within(condition, seconds)
        except AssertionError as hang:
            status = Call(self.cluster.status)
            status.ends_within(10)
            waits = status.value["waiting_for"] if status.value else f"unknown ({status.error or 'no reply'})"
            errors = {name: call.error for name, call in self._threads if call.error}
            raise AssertionError(f"{hang}; waiting for: {waits}; errors of threads: {errors}") from None

    def stream(self, **options):
        """Submits a copying program, feeds it 10 frames a second, reads it, and waits for output."""
        self.cluster.submit(self.copying(frame=8192, lanes=16), **options)
        self.keep_feeding(noise(8192, 16), times_a_second=10)
        reader = Reader(self.cluster)
        require(eventually(lambda: reader.tokens >= 10 * 8192, 15), "output to flow")

    def wait(self, condition, seconds, what):
        """Only a hang fails at once. That it took more than `seconds` on the usual machine is left to `assert_no_wait_was_long`."""
        began, limit = time.monotonic(), seconds * self.slowness
        assert eventually(condition, seconds + HANG_SECONDS), f"it hangs: {what} has not come in {seconds + HANG_SECONDS} s"
        if (took := time.monotonic() - began) > limit:
            self._long_waits.append(f"{what} took {took:.0f} s, and should take {limit:.0f} s at most")

    def assert_no_wait_was_long(self):
        """Call it last, so that lateness which the witness excuses has hidden nothing."""
        assert_in_time(not self._long_waits, "; ".join(self._long_waits))

    def assert_gets(self, reader, tokens, seconds):
        """That the reader is stuck comes last, so that a mark which excuses it hides no wrong token or error."""
        has_all = eventually(lambda: reader.tokens >= tokens, seconds)
        assert reader.is_exact
        reader.call.result()
        assert not self.crashed()
        assert has_all, f"stuck at {reader.tokens}: {self.waiting_for()}"

    def nodes(self):
        return {node["name"]: node for node in self.cluster.status()["nodes"]}

    def nodes_that_are(self, state):
        return sorted(name for name, node in self.nodes().items() if node["state"] == state)

    def holders(self):
        """The two nodes that have the only block of input so far."""
        holders = []

        def are_two():
            holders[:] = [name for name, node in self.nodes().items() if node["blocks"]]
            return len(holders) == 2

        # A slow sync brings in a spare, whose copy goes again after a while.
        require(eventually(are_two, 60), "status to show two nodes with a block")
        return holders

    def waiting_for(self):
        return self.cluster.status()["waiting_for"][:1]
