"""One run of one job: switches in calm, then faults, then a full store, and the end of the stream."""

import contextlib
import json
import subprocess
import sys
import threading
import time

import jobs
import numpy as np
import retune
from faults import Faults, drift
from machine import usage
from record import Log

PATIENCE = 90
"""Seconds without progress, while nothing is being harmed, after which a run counts as stuck."""
REPAIR = 30
"""Seconds in which a small store must be copied again."""
SPARED = ("node0", "node1", "controller0", "etcd0", "source0", "consumer0")
"""A soak never kills these, so that a leak has time to show."""


class Stuck(Exception):
    pass


class Unrepaired(Exception):
    """No further disk may be lost, but the run can go on."""


class Trial:
    def __init__(self, options, name, folder, machine, deck):
        self.options, self.folder, self.machine, self.deck = options, folder, machine, deck
        self.job = jobs.make(name, options.seed)
        self.file = machine.file if machine else options.cluster.absolute()
        self.clients, self.started, self.lives = {}, [], {}
        folder.mkdir()
        self.log = Log(folder, "trial")
        self.cluster = retune.Cluster(self.file)
        self.faults = Faults(self, SPARED if options.soak else ())

    def command(self, *words):
        done = subprocess.run(
            [*self.options.command, "-c", self.file, *words], capture_output=True, text=True, check=False
        )
        if done.returncode:
            raise Stuck(f"`retune {words[0]}` failed: {done.stderr}")
        return done.stdout

    def status(self):
        def ask():
            with contextlib.suppress(retune.Unreachable):
                return self.cluster.status()

        return self.until("a controller to answer", ask)

    def until(self, what, condition, patience=PATIENCE):
        deadline = time.time() + patience
        while not (result := condition()):
            if time.time() > deadline:
                raise Stuck(f"waited {patience:.0f} s for {what}")
            time.sleep(0.1)
        return result

    def start(self, name):
        self.lives[name] = self.lives.get(name, -1) + 1
        words = [jobs.HERE / "clients.py", self.folder, name[:-1], name[-1], str(self.lives[name])]
        self.clients[name] = subprocess.Popen([sys.executable, *words])
        self.started.append(self.clients[name])
        (self.folder / f"{name}-pid").write_text(f"{self.clients[name].pid}\n")

    def kill(self, *names):
        for name in names:
            self.clients[name].kill()
            self.clients[name].wait()

    def up(self):
        for _ in range(3):
            if not self.machine or not (complaint := self.machine.up()):
                return
            self.log("up failed", error=complaint)

    def revive(self):
        for name, process in list(self.clients.items()):
            if process.poll() and self.lives[name] < 999 and not (name[0] == "s" and self.closed(name)):
                self.start(name)

    def closed(self, source):
        """A source that has failed or been killed is not needed again once the stream has ended before it."""
        ended = any('"closed"' in path.read_text()[-400:] for path in self.folder.glob("source0.*"))
        return (
            ended
            and '"raised"'
            in max(self.folder.glob(f"{source}.*"), key=lambda path: path.stem).read_text()[-1000:]
        )

    def finished(self):
        return all(process.poll() == 0 for name, process in self.clients.items() if name[0] == "c")

    def await_repair(self, without=None):
        def is_settled(node):
            if node["name"] == without:
                return node["state"] == "down"
            return node["state"] == "up" and not node["catching_up"]

        def repaired():
            status = self.status()
            return not status["single_copies"] and all(map(is_settled, status["nodes"]))

        try:
            self.until("the repair", repaired, REPAIR)
        except Stuck as stuck:
            self.log("unrepaired", error=str(stuck), status=self.status())
            raise Unrepaired from stuck

    def await_output(self):
        """Until output has been confirmed whose input came after this call, unless input is pausing."""
        last_steps = 4 * max(self.job.frame, self.job.spacing)
        target = min(self.status()["run"]["ingested"], self.setup["paced"] - last_steps)

        def passed():
            self.revive()
            return self.confirmed() > target

        self.until("output", passed)

    def confirmed(self):
        live = [each for each in self.status()["run"]["subscriptions"] if each["name"] != "trailing"]
        return min(each["confirmed"] for each in live if "." not in each["output"]) * self.job.spacing

    def due(self):
        return (time.time() - self.setup["clock"]) * self.setup["rate"]

    def await_flow(self):
        """Until every client is at work, and output has caught up with the clock."""
        target = self.due()

        def flowing():
            self.revive()
            return self.confirmed() > max(target, self.due() - 1.5 * self.setup["rate"] - self.job.spacing)

        with contextlib.suppress(Stuck):
            self.until(
                "the backlog to clear", flowing, min(20, (self.setup["paced"] - target) / self.setup["rate"])
            )
            self.log("flowing")

    def submit(self, seconds):
        words = [f"-D{key}={value}" for key, value in self.job.defines.items()]
        for table, versions in self.job.tables.items():
            np.save(self.folder / f"{table}.npy", versions[0])
            words.append(f"-D{table}={self.folder / table}.npy")
        self.program = [self.job.program_file(self.folder), *words]
        tables = "--fixed-tables" if self.job.name == "fixed" else "--lead=5"
        subscriptions = dict.fromkeys(f"--subscription={name}" for name, _, _ in self.job.readers)
        flags = [tables, f"--dealing={self.options.dealing}", *subscriptions]
        self.command("submit", *self.program, *flags)
        status = self.status()
        rate = self.options.rate * 1e6 / self.job.token_bytes
        paced = int(seconds * rate)
        # Only a cluster of our own is small enough to fill.
        burst = status["run"]["limit"] * 5 // 4 if self.machine and not self.options.soak else 0
        self.setup = {
            "job": self.job.name,
            "seed": self.job.seed,
            "cluster": str(self.file),
            "rate": rate,
            "clock": time.time() + 1,
            "paced": paced,
            "end": paced + burst,
            "soak": self.options.soak,
            "foreign": not self.machine,
            "nodes": [node["name"] for node in status["nodes"]],
            "leisure": 4 if self.options.soak else 1,
        }
        (self.folder / "setup.json").write_text(json.dumps(self.setup))

    def fill(self):
        """With no consumer, ingress must come to rest. Disks are then lost, and plans switched, under that backlog."""
        readers = [name for name in self.clients if name.startswith("consumer")]
        self.kill(*readers)
        self.clients = {name: each for name, each in self.clients.items() if name not in readers}
        (self.folder / "burst").touch()
        seen = {}

        def at_rest():
            run = self.status()["run"]
            return time.time() - seen.setdefault(run["ingested"], time.time()) > 2 and run

        run = self.until("the store to fill", at_rest)
        self.log("full", ingested=run["ingested"], limit=run["limit"], waiting=self.status()["waiting_for"])
        if self.faults.names:
            self.impose("lose_node_until_repaired")
        names = [name for name in Faults.OF_DISKS if name in self.faults.names]
        for name in self.faults.dice.sample(names, min(2, len(names))):
            self.impose(name)
        with contextlib.suppress(Unrepaired):
            self.await_repair()
        with self.phase("backlog"):
            self.start_readers()
            time.sleep(7)

    def await_sources(self):
        """Once the stream has ended, none may be left waiting, and nor may a new one."""
        names = [name for name in self.clients if name.startswith("source")]

        def waiting():
            return [name for name in names if self.clients[name].poll() is None]

        with contextlib.suppress(Stuck):
            self.until("the sources", lambda: not waiting(), REPAIR)
        for name in waiting():
            self.log("unanswered", name=name, waiting=self.status()["waiting_for"])
        self.kill(*names)
        late = threading.Thread(target=self.send_late, daemon=True)
        late.start()
        late.join(REPAIR)
        if late.is_alive():
            self.log("unanswered", name="a late source", waiting=self.status()["waiting_for"])

    def send_late(self):
        """To the shortest slice and to the longest, after the stream has ended."""
        for number in (0, len(self.job.slices) - 1):
            try:
                with self.cluster.source(self.job.input, range(*self.job.slices[number])) as source:
                    source.send(self.job.samples(number, 0, 0, 3 * self.job.frame))
                self.log("late", number=number, acknowledged=source.acknowledged)
            except retune.ClusterError as error:
                self.log("late", number=number, error=str(error))

    def start_readers(self):
        for number in range(len(self.job.readers)):
            self.start(f"consumer{number}")

    @contextlib.contextmanager
    def phase(self, name):
        began = time.time()
        (self.folder / name).touch()
        try:
            yield
        finally:
            (self.folder / name).unlink()
            self.log("phase", name=name, began=began)

    def impose(self, name):
        began = time.time()
        self.note_deaths()
        with contextlib.suppress(Unrepaired):
            getattr(self.faults, name)()
            self.log("fault", name=name, began=began)
        ended = time.time()
        self.up()
        self.revive()
        self.alive = self.machine and self.machine.processes()
        return ended

    def harm(self, until):
        """The jobs share one shuffled deck, so that every fault has its turn."""
        dice = self.faults.dice
        while time.time() < until and self.faults.names:
            if not self.deck:
                self.deck += dice.sample(self.faults.names, len(self.faults.names))
            name = self.deck.pop()
            ended = self.impose(name)
            self.await_output()
            self.log("recovered", name=name, seconds=round(time.time() - ended, 1))
            if self.options.soak or not self.machine:
                self.rest(min(time.time() + dice.uniform(0, 30), until))

    def rest(self, until):
        while time.time() < until:
            self.revive()
            time.sleep(0.2)

    def note_deaths(self):
        if self.machine and (dead := self.alive.keys() - self.machine.processes().keys()):
            self.log("died", names=sorted(dead))
            self.up()

    def sample(self, stop):
        """Also notes when this process itself was kept waiting, which says how busy the machine is."""
        due = 0
        while not stop.is_set():
            before = time.time()
            time.sleep(0.05)
            if (late := time.time() - before - 0.05) > 0.1:
                self.log("hiccup", seconds=round(late, 3))
            if time.time() > due and self.machine:
                due = time.time() + 5
                pids = self.machine.processes() | {
                    name: each.pid for name, each in dict(self.clients).items()
                }
                for name, pid in pids.items():
                    # Looking inside the folders would keep them from being unmounted in a power cut.
                    folder = self.machine.dir / name if self.options.soak else self.folder / "nothing"
                    with contextlib.suppress(OSError):
                        self.log("usage", name=name, pid=pid, **usage(pid, folder))

    def run(self, seconds):
        stop = threading.Event()
        threading.Thread(target=self.sample, args=[stop], daemon=True).start()
        try:
            self.submit(seconds)
            self.play(seconds, stop)
        except Stuck as stuck:
            self.log("stuck", error=str(stuck))
            with contextlib.suppress(retune.Error):
                self.log("status", status=self.cluster.status(), why=self.cluster.why())
        finally:
            stop.set()
            for process in self.started:
                process.kill()
                process.wait()
        try:
            self.log("tables", **json.loads(self.command("tables", "--json")))
            self.command("stop", "--discard-unread")
        except Stuck as stuck:
            self.log("stuck", error=str(stuck))

    def play(self, seconds, stop):
        self.alive = self.machine and self.machine.processes()
        for number in range(len(self.job.slices)):
            self.start(f"source{number}")
        self.start_readers()
        self.start("operator0")
        if self.job.name == "guests":
            self.start("guest0")
        self.await_flow()
        with self.phase("calm"):
            time.sleep(min(seconds / 6, 60) if self.faults.names else seconds - 2)
        if self.machine and self.options.soak:
            threading.Thread(target=drift, args=[self.machine, self.job.seed, stop], daemon=True).start()
        with self.phase("faults"):
            self.harm(self.setup["clock"] + seconds)
        if self.setup["end"] > self.setup["paced"]:
            self.fill()
        (self.folder / "burst").touch()
        (self.folder / "quiet").touch()
        self.until("the stream to end", lambda: self.revive() or self.finished(), 2 * PATIENCE)
        self.note_deaths()
        self.await_sources()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.clients["operator0"].wait(20)
