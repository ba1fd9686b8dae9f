"""Processes, links and disks, and the faults that harm them. It expects a network and mounts of its own.

Each process has a group id of its own, by which the firewall knows who dialled, and an address of its own to listen on.
"""

import contextlib
import fcntl
import glob
import hashlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

RETUNE = os.environ.get("RETUNE", "retune")
NEXT = os.environ.get("RETUNE_NEXT")  # See upgrades.py.
OLD = os.environ.get("RETUNE_OLD")  # The command of c374c22e.
SHIM = Path(__file__).absolute().parents[2] / "tests/kit/shims/faulty_disk.c"
CLOCK = Path(__file__).absolute().with_name("stepped_clock.c")
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
FREEZE, THAW = 0xC0045877, 0xC0045878


def shell(line, text=None):
    subprocess.run(line, shell=True, check=True, input=text, text=True)


def send(processes, number):
    """To their children too: a member of etcd is two processes."""
    for process in processes:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, number)


def has_failed(process, seconds):
    """Waits for a process, and kills it if it takes longer."""
    try:
        return process.wait(seconds) != 0
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
        return False


class Machine:
    def __init__(self, folder, log, nodes, etcd, memory, disk, clocks, credentials, hosts, power, racks, old, drives, **_):
        self.allowances, self.clocks = (
            defaultdict(lambda: {"memory": memory << 20, "disk": disk << 20}),
            clocks,
        )
        self.folder, self.data, self.log = folder, folder / "data", log
        self.ids, self.commands, self.processes, self.links, self.peaks = {}, {}, {}, {}, {}
        self.lock, self.upgraded, self.is_old = threading.RLock(), set(), old
        self.nodes = [f"node{index}" for index in range(nodes)]
        self.hosts = {name: f"host{index % (hosts or nodes)}" for index, name in enumerate(self.nodes)}
        # Nodes of one host are a rack if each has an address of its own, and otherwise one machine.
        self.lodgers = {} if racks else {it: self.nodes[at % hosts] for at, it in enumerate(self.nodes)}
        self.drives = defaultdict(lambda: [f"drive{index}" for index in range(drives)] if drives > 1 else [""])
        self.members = [f"etcd{index}" for index in range(3 * etcd)]
        self.controllers = [f"controller{index}" for index in range(3 if etcd else 1)]
        shell(f"mkdir {self.data} && mount -t tmpfs none {self.data} && ip link set lo up mtu 9000")
        shell("mount -t tmpfs none /dev/shm")
        self.mount = f"mount -o loop,discard {self.data}.memory/image {self.data}"
        if power:
            shell(f"mkdir {self.data}.memory && mount -t tmpfs none {self.data}.memory")
            shell(f"mkfs.ext4 -q {self.data}.memory/image 8G && {self.mount}")
        shell(
            f"tc qdisc add dev lo root handle 1: htb && cc -shared -fPIC -o {self.data}/shim.so {SHIM} {CLOCK if clocks else ''} -ldl"
        )
        shell(f"sync -f {self.data}")
        self.apply_links()
        member = self.make_credentials() if credentials else 'name = "check"\n'
        for index in range(4):  # New clients do not all try the controllers in the same order.
            order = [
                f"{self.address(name)}:7400" for name in self.controllers[index:] + self.controllers[:index]
            ]
            (folder / f"cluster{index if index < 3 else ''}.toml").write_text(
                f"controllers = {order}\n{member}"
            )
        self.retune = [RETUNE, "-c", folder / "cluster.toml"]
        self.etcd = ",".join(f"{self.address(name)}:2379" for name in self.members)
        peers = ",".join(f"{name}=http://{self.address(name)}:2380" for name in self.members)
        guards = ",".join(f"{self.address(name)}:7402" for name in self.members)
        for name in self.members:
            url = f"http://{self.address(name)}"
            self.start(
                name,
                [
                    *self.retune,
                    *f"etcd {name} --data-dir {self.data / name} --members {peers} --etcd {self.etcd} "
                    f"--listen {self.address(name)}:7402 --guards {guards} -- --listen-peer-urls {url}:2380 "
                    f"--listen-client-urls {url}:2379 --advertise-client-urls {url}:2379".split(),
                ],
            )
        for name in self.controllers:
            folders = ["--dir", self.data / name]
            store = ["--etcd", self.etcd] if etcd else folders
            self.start(
                name,
                [
                    *self.retune,
                    "controller",
                    "--name",
                    name,
                    "--listen",
                    f"{self.address(name)}:7400",
                    *store,
                ],
            )
        for name in self.nodes:
            self.start_node(name)
        for watch in self.supervise, self.watch_cores:
            threading.Thread(target=watch, daemon=True).start()

    def make_credentials(self):
        """Writes a file for each right, and returns a member's, less its list of controllers."""
        addresses = ",".join(f"{self.address(name)}:7400" for name in self.controllers)
        shell(f"{self.binary('operator')} init --dir {self.folder}/keys --controllers {addresses}")
        return re.sub(r"controllers = \[[^]]*\]", "", (self.folder / "keys/cluster.toml").read_text())

    def id(self, name):
        return self.ids.setdefault(name, 10 + len(self.ids))

    def address(self, name):
        return f"127.0.1.{self.id(self.lodgers.get(name, name))}"

    def restart_with(self, name, **allowances):
        """Kills a node, and at once starts it with other bytes of memory or disk."""
        with self.lock:
            self.kill(name)
            self.allowances[name] |= allowances
            self.peaks = {key: mib for key, mib in self.peaks.items() if key[0] != name}
            self.start_node(name)

    def start_node(self, name):
        allowances = " ".join(f"--{what} {size}" for what, size in self.allowances[name].items())
        folders = " ".join(f"--dir {self.data / name / drive}" for drive in self.drives[name])
        port = 7500 + self.id(name) if self.lodgers else 7401
        self.start(
            name,
            [
                *self.retune,
                *f"node --name {name} --host {self.hosts.get(name, name)} {folders} "
                f"--cores 1 --listen {self.address(name)}:{port} {allowances}".split(),
            ],
        )

    def binary(self, name):
        return OLD if self.is_old else f"{NEXT}/retune" if name in self.upgraded else RETUNE

    def start(self, name, command=None):
        is_shimmed = name in self.nodes or self.clocks and name.startswith(("controller", "gateway"))
        shim = {
            "LD_PRELOAD": f"{self.data}/shim.so",
            "DISK_FLAGS": f"{self.data / name}",
            "SHIM_HITS": "/dev/null",
        }
        environment = os.environ | {"NO_COLOR": "1", "RUST_BACKTRACE": "0", "RETUNE_NO_MIRROR": "1"}
        environment |= shim if is_shimmed else {}
        environment |= {"PYTHONPATH": f"{NEXT}/python"} if name in self.upgraded else {}
        with self.lock, open(self.folder / f"{name}.log", "a") as log:
            self.commands[name] = command or self.commands[name]
            self.processes[name] = subprocess.Popen(
                [self.binary(name) if word == RETUNE else word for word in self.commands[name]],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                group=self.id(name),
                start_new_session=True,
            )

    def pids(self):
        return {name: process.pid for name, process in list(self.processes.items())}

    def kill(self, *names):
        with self.lock:
            victims = [self.processes.pop(name) for name in names if name in self.processes]
        send(victims, signal.SIGKILL)
        for process in victims:
            process.wait()
            with contextlib.suppress(
                ChildProcessError
            ):  # We are the first process, and so inherit a member's etcd.
                os.waitpid(-process.pid, 0)

    def run_alone(self, name, seconds):
        """Starts a process that nobody restarts. Whether it exits with an error within `seconds`."""
        with self.lock:
            self.start(name)
            process = self.processes.pop(name)
        return has_failed(process, seconds)

    def blocks(self, node):
        return [self.data / node / drive / "blocks" for drive in self.drives[node]]

    def fingerprint(self, node):
        files = [path for path in (self.data / node).rglob("*") if path.is_file()]
        return {path: hashlib.sha1(path.read_bytes()).digest() for path in files}

    def set_clock(self, name, seconds_ahead):
        self.log("clock", process=name, seconds=seconds_ahead)
        (self.data / f"{name}.clock").write_text(str(seconds_ahead))

    def supervise(self):
        """Restarts what exits by itself, as a service manager would, and notes each node's peaks of memory and disk."""
        while not time.sleep(0.2):
            with self.lock:
                for name, process in list(self.processes.items()):
                    if process.poll():
                        panic = re.findall(
                            r"panicked at .*\n.*", (self.folder / f"{name}.log").read_text(errors="replace")
                        )
                        self.log("exit", process=name, code=process.returncode, panic=panic[-1:])
                        self.start(name)
                    elif name in self.nodes:
                        with contextlib.suppress(OSError, KeyError):
                            kib = dict(
                                re.findall(
                                    r"(\w+):\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()
                                )
                            )
                            self.peak(
                                name, "memory", (int(kib["VmHWM"]) - int(kib["RssFile"])) >> 10
                            )  # Less the mapped code.
                            self.peak(name, "disk", max(path.stat().st_blocks for path in self.blocks(name)) >> 11)

    def watch_cores(self):
        """Notes each second the largest share of it that a thread of ours was ready to run, and got no core."""
        waits, began = {}, time.monotonic()
        while not time.sleep(1):
            before, waits = waits, {}
            for path in glob.glob("/proc/[0-9]*/task/*/schedstat"):
                with contextlib.suppress(OSError):
                    waits[path] = int(Path(path).read_text().split()[1]) / 1e9
            longest = max(wait - before.get(path, 0) for path, wait in waits.items())
            self.log("starved", share=min(longest / (time.monotonic() - began), 1))
            began = time.monotonic()

    def peak(self, node, what, mib):
        if mib > self.peaks.get((node, what), 0):
            self.peaks[node, what] = mib
            self.log("peak", node=node, what=what, mib=mib, allowed=self.allowances[node][what] / 2**20)

    def apply_links(self):
        with self.lock:
            marks = ",".join(f"{id} : {id}" for id in range(10, 250))
            rules = {
                "input": [],
                "output": [f"ct mark 0 ct state new ct mark set meta skgid map {{{marks}}}"],
            }
            for senders, receivers, action in self.links.values():
                for dialler, listener, way in (senders, receivers, "original"), (receivers, senders, "reply"):
                    marks, addresses = (
                        ",".join(str(self.id(n)) for n in dialler),
                        ",".join(map(self.address, listener)),
                    )
                    rule = f"ct mark {{{marks}}} ct original ip daddr {{{addresses}}} ct direction {way} {action}"
                    rules["input" if "drop" in action else "output"].append(rule)
            lines = ["add table links", "delete table links", "add table links"]
            for hook, each in rules.items():
                lines += [f"add chain links on_{hook} {{ type filter hook {hook} priority 0; }}"]
                lines += [f"add rule links on_{hook} {rule}" for rule in each]
            shell("nft -f -", "\n".join(lines))

    # Each fault is a generator, which harms, yields, and heals. See `Trial.fault`.

    def cut(self, senders, receivers, both_ways=True, action="drop"):
        keys = [object(), object()][: 1 + both_ways]
        with self.lock:
            self.links |= zip(keys, [(senders, receivers, action), (receivers, senders, action)])
            self.apply_links()
        yield
        with self.lock:
            self.links = {key: link for key, link in self.links.items() if key not in keys}
            self.apply_links()

    def lossy(self, names, others):
        yield from self.cut(names, others, action="numgen random mod 100 < 25 drop")

    def slow(self, senders, receivers, kilobytes_a_second):
        """The link loses nothing."""
        queue = f"1:{self.id(senders[0])}"
        shell(
            f"tc class replace dev lo parent 1: classid {queue} htb rate {kilobytes_a_second}kbps quantum 9000"
        )
        yield from self.cut(senders, receivers, False, f'meta priority set "{queue}"')

    def narrow(self, names, others, kilobytes_a_second):
        """The link is slow in both directions."""
        for _ in self.slow(names, others, kilobytes_a_second):
            yield from self.slow(others, names, kilobytes_a_second)

    def moved(self, names, host):
        """A node restarts under another `--host`, with its disk."""
        self.hosts[names[0]] = host
        self.restart_with(names[0])
        yield

    def killed(self, names):
        self.kill(*names)
        yield
        for name in names:
            self.start(name)

    def powerless(self, names):
        """These must be all that use the disk, and what they had not synced is lost."""
        with self.lock:
            send([self.processes[name] for name in names if name in self.processes], signal.SIGSTOP)
            handle = os.open(self.data, os.O_RDONLY)
            fcntl.ioctl(handle, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(handle)
            self.kill(*names)
            shell(f"umount {self.data} && {self.mount}")
        yield
        for name in names:
            self.start(name)

    def frozen(self, _):
        """Every write waits, of the nodes and the control store alike. It needs the setting `power`."""
        handle = os.open(self.data, os.O_RDONLY)
        fcntl.ioctl(handle, FREEZE)
        yield
        fcntl.ioctl(handle, THAW)
        os.close(handle)

    def shrunk(self, names, mib):
        self.restart_with(names[0], memory=mib << 20)
        yield

    def signalled(self, names, how):
        with self.lock:
            process = self.processes.pop(names[0])
        process.send_signal(signal.Signals[how])
        has_failed(process, 15)
        yield
        self.start(names[0])

    def paused(self, names, then_replaced=False):
        """A source that is replaced while it is paused wakes beside its successor."""
        with self.lock:  # One that stutters may have been killed meanwhile.
            victims = [self.processes[name] for name in names if name in self.processes]
        send(victims, signal.SIGSTOP)
        if then_replaced:
            self.start(names[0])
        yield
        send(victims, signal.SIGCONT)

    def stuttering(self, names):
        """They run for a tenth of the time."""

        def stutter():
            while not healed.wait(0.05):
                for _ in self.paused(names):
                    healed.wait(0.45)

        healed, thread = threading.Event(), threading.Thread(target=stutter, daemon=True)
        thread.start()
        yield
        healed.set()
        thread.join()

    def bad_disk(self, names, how):
        flag = self.data / f"{names[0]}.{how}"
        flag.touch()
        yield
        flag.unlink()

    def back_up(self, name):
        for _ in self.paused([name]):
            shell(f"rm -rf {self.data / name}.copy && cp -a --sparse=always {self.data / name} {self.data / name}.copy")

    def lost_disk(self, names, old=False):
        folder, copy = self.data / names[0], self.data / f"{names[0]}.copy"
        if old and not copy.exists():  # Later faults put back the same copy, which is then older still.
            self.back_up(names[0])
            time.sleep(1)
        for _ in self.killed(names):
            shutil.rmtree(folder)
            shell(f"cp -a --sparse=always {copy} {folder}" if old else "true")
            yield

    def changed_drive(self, names, drive, how):
        """The node is killed, and one of its drives comes back empty or old, or is removed. Or one is added."""
        (name,), folder = names, self.data / names[0] / drive
        if how == "old":
            self.back_up(name)
            time.sleep(2)
        self.kill(name)
        if how == "added":
            self.drives[name].insert(0, f"drive{time.monotonic_ns()}")
        else:
            shutil.rmtree(folder)
        if how == "removed":
            self.drives[name].remove(drive)
        if how == "old":
            shell(f"cp -a --sparse=always {self.data / name}.copy/{drive} {folder}")
        yield
        self.drives[name].reverse()
        self.start_node(name)

    def flipped_bits(self, names):
        for _ in self.paused(names):
            with open(self.blocks(names[0])[0], "r+b") as file:
                for offset in range(100_003, file.seek(0, os.SEEK_END), 300_007):
                    if any(byte := os.pread(file.fileno(), 1, offset)):
                        os.pwrite(file.fileno(), bytes([byte[0] ^ 16]), offset)
        yield


class Visitor(Machine):
    """Runs only clients, on the cluster of a file. With `cluster=up`, that is one which `retune up` makes."""

    def __init__(self, folder, log, cluster, nodes, etcd, **_):
        self.folder, self.data, self.log = folder, folder / "data", log
        self.ids, self.commands, self.processes = {}, {}, {}
        self.lock, self.upgraded, self.is_old, self.clocks = threading.RLock(), set(), False, False
        if cluster == "up":
            shell(f"mkdir {self.data} && mount -t tmpfs none {self.data} && ip link set lo up")
            shell("mount -t tmpfs none /dev/shm")
            self.options = [f"--nodes={nodes}", "--cores=1", "--memory=512MiB", "--disk=256MiB", *["--etcd"] * etcd]
            assert not (complaint := self.up()), complaint
            cluster = self.data / "cluster.toml"
        for index in "", 0, 1, 2:
            shutil.copy(cluster, folder / f"cluster{index}.toml")
        self.retune = [RETUNE, "-c", folder / "cluster.toml"]
        status = json.loads(subprocess.check_output([*self.retune, "status", "--json"]))
        self.nodes = [node["name"] for node in status["nodes"]]
        self.controllers, self.members = ["controller0"], []
        for watch in self.supervise, self.watch_cores:
            threading.Thread(target=watch, daemon=True).start()

    def up(self):
        """Starts what is down, and gives its complaint, if it has one."""
        words = [RETUNE, "up", "--dir", self.data, *self.options]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
        return done.stderr if done.returncode else ""

    def started_by_up(self):
        """The ids of its processes, by name."""
        found = defaultdict(list)
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                words = (entry / "cmdline").read_text().split("\0")
                if "--name" in words and any(word.startswith(f"{self.data}/") for word in words):
                    found[words[words.index("--name") + 1]].append(int(entry.name))
        return found

    def pids(self):
        return {name: pids[0] for name, pids in self.started_by_up().items()}

    def crashed(self, names, emptied):
        for name in names:
            for pid in self.started_by_up()[name]:
                os.kill(pid, signal.SIGKILL)
        while self.started_by_up().keys() & set(names):
            time.sleep(0.05)
        for name in emptied:
            shutil.rmtree(self.data / name)
        yield
