"""One run: a cluster under load, its clients and its operator. Every order is a `retune` command of its own."""

import contextlib
import itertools
import json
import random
import re
import subprocess
import sys
import threading
import time
import zlib
from pathlib import Path
from types import SimpleNamespace

import jobs
import model
import numpy as np
import record
from machine import Machine, Visitor

NEVER = 2**60


def eventually(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (answer := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return answer


def background(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


class Trial:
    def __init__(self, folder, settings):
        self.folder, self.settings, self.dice = (
            folder,
            SimpleNamespace(**settings),
            random.Random(settings["seed"]),
        )
        self.log, self.board = record.open_log(folder, "trial"), record.open_board(folder)
        self.pace, self.last, self.latest, self.board["end"] = 1, NEVER, None, NEVER
        self.quiet, self.switching, self.operators, self.lasting = (
            threading.Event(),
            threading.Event(),
            [],
            contextlib.ExitStack(),
        )
        self.log("settings", **settings)
        (folder / "settings.json").write_text(json.dumps(settings))
        self.job = jobs.job_of(settings)
        self.machine = (Visitor if settings["cluster"] else Machine)(folder, self.log, **settings)
        self.nodes, self.controllers, self.members = (
            self.machine.nodes,
            self.machine.controllers,
            self.machine.members,
        )
        for index in range(len(self.controllers)):
            background(self.watch, index)
        assert eventually(lambda: self.latest and len(self.latest["nodes"]) == len(self.nodes), 30), (
            "the cluster did not start"
        )
        self.homes = {}
        for index in range(2 * bool(self.settings.homes)):
            self.move(f"source{index}", self.nodes[index % self.settings.homes])
        self.begin()

    def host_beside(self, node):
        """What the manual has a source give as its host. In a rack that is the node's address."""
        is_in_rack = self.settings.racks and 0 < self.settings.hosts < len(self.nodes)
        return self.machine.address(node) if is_in_rack else self.machine.hosts[node]

    def move(self, source, node):
        """The source's next life is on that node's machine, or on one with no node."""
        self.homes[source] = node
        (draft := self.folder / "host").write_text(self.host_beside(node) if node else "elsewhere")
        draft.replace(self.folder / f"{source}.host")

    def begin(self):
        self.submit()
        self.start_clients()

    def submit(self):
        """On the disks that a refusal names, if need be."""
        folder, settings = self.folder, vars(self.settings)
        outputs = {"who": "who", "plain": "plain", "loop": "loop", "casual": "plain", "wide": "wide"}
        self.outputs = outputs = outputs | {"part": "plain", "trailing": settings["trails"]}
        self.readers = [
            name for name in settings["readers"].split(",") if name != "loop" or settings["state"]
        ]
        self.holders, self.sources = (
            [name for name in self.readers if name != "casual"],
            ["source0", "source1"],
        )
        flags = [f"--subscription={name}={outputs[name]}" for name in self.readers] + self.job.write(folder)
        flags += ["--fixed-tables"] if settings["fixed"] else ["--lead", settings["lead"]]
        flags += ["--fill-after", settings["fill_after"]] * bool(settings["fill_after"]) + ["--no-tune"] * (
            not settings["tune"]
        )
        flags += ["--give-up-after", settings["give_up_after"]] * bool(settings["give_up_after"])
        flags += ["--subscription=loop_file=loop"] * (settings["scene"] == "given_up_input")
        flags += ["--subscription=file=plain", "--keep", 5] * settings["files"]
        while not (answer := self.order("submit", folder / "host.toml", *flags)).ok:
            least = re.search(r"--disk (\d+)MB", answer.said)
            assert least, f"the program was refused: {answer.said}"
            for name in self.nodes:
                self.machine.restart_with(name, disk=int(least[1]) * 10**6)
            assert eventually(self.is_all_clear, 30), "the nodes did not return with larger disks"
            time.sleep(2)

    def start_clients(self):
        settings = vars(self.settings)
        for name in self.readers:
            self.client(name, "reader", self.outputs[name], name == "casual")
        self.sources = [f"source{index}" for index in range(settings["suppliers"] or self.job.sources)]
        for index, name in enumerate(self.sources):
            if index >= 2 and settings["homes"]:
                self.move(name, self.nodes[index % len(self.nodes)])
            self.client(name, "supplier" if settings["suppliers"] else "source", index)
        self.client("sleeper", "sleeper")
        background(self.keep_time)
        assert eventually(lambda: all(self.board[name] for name in self.readers if name != "trailing"), 30), (
            "no output at all"
        )

    def client(self, name, role, *arguments):
        self.machine.start(
            name,
            [
                sys.executable,
                Path(__file__).parent / "clients.py",
                self.folder,
                name,
                role,
                json.dumps(arguments),
            ],
        )

    def keep_time(self):
        """Makes input due, at `pace` times the rate and up to `last`. Sources that are held up fall at most ten seconds behind."""
        speed, before = self.settings.rate * model.FRAME, time.monotonic()
        while not time.sleep(0.01) and self.board["end"] == NEVER:
            before, passed = time.monotonic(), time.monotonic() - before
            most = max(self.board["sent0"], self.board["sent1"]) + 10 * speed
            self.board["due"] = max(
                self.board["due"], min(self.board["due"] + int(passed * speed * self.pace), most, self.last)
            )
        self.board["due"] = NEVER

    def order(self, verb, *words, through="", seconds=60, **notes):
        """Runs a command as a new client, which first tries the controller `through`. One that is cut short is unknown."""
        began, command = (
            time.monotonic(),
            [self.machine.binary("operator"), "-c", self.folder / f"cluster{through}.toml", verb, *map(str, words)],
        )
        if verb != "status":
            self.log("asked", verb=verb, **notes)
        try:
            done = subprocess.run(
                command,
                check=False,
                capture_output=True,
                text=True,
                timeout=seconds,
                group=self.machine.id("operator"),
            )
            ok, said, unknown = not done.returncode, done.stdout, "unknown" in done.stderr
            said += "" if ok else done.stderr
        except subprocess.TimeoutExpired:
            ok, said, unknown = False, f"no answer in {seconds} s", True
        self.log("order", verb=verb, began=began, ok=ok, unknown=unknown, said=said, **notes)
        return SimpleNamespace(ok=ok, unknown=unknown, said=said)

    def status(self, through=""):
        answer = self.order("status", "--json", through=through, seconds=3)
        return json.loads(answer.said) if answer.ok else None

    def watch(self, through):
        while not time.sleep(0.3):
            self.latest = self.status(through) or self.latest

    def leader(self):
        return next(
            name
            for name in self.controllers
            if self.latest["controller"].startswith(self.machine.address(name) + ":")
        )

    def is_all_clear(self):
        """Whether the manual allows a disk to be lost now. The status must know of each node's present process."""
        if (
            not (status := self.status())
            or status["single_copies"]
            or status["stale_nodes"]
            or status["unreadable_copies"]
        ):
            return False
        pids = self.machine.pids()
        return all(
            node["state"] == "down" or node["pid"] == pids.get(node["name"]) and not node["catching_up"]
            for node in status["nodes"]
        )

    def expect(self, promises, holds, what):
        waiting = "; ".join(self.latest["waiting_for"][:3])
        self.log("expected", promises=promises, holds=bool(holds), what=what, waiting=waiting)
        return holds

    def output(self):
        return min(int(self.board[name]) for name in self.holders or self.readers)

    def flows(self, seconds=30):
        """Whether some five seconds, beginning within `seconds`, bring half of the due rate to every holding reader."""
        seen, least = [], 5 * self.settings.rate * model.FRAME / 2
        return eventually(
            lambda: seen.append(self.output()) or seen[-1] - seen[max(len(seen) - 50, 0)] >= least,
            seconds + 5,
        )

    def delay(self):
        """The seconds by which the slowest holding reader trails the input that is due."""
        return (int(self.board["due"]) - self.output()) / (self.settings.rate * model.FRAME)

    def states(self):
        """Each node's state, by a fresh `status`."""
        return {node["name"]: node["state"] for node in (eventually(self.status, 15) or self.latest)["nodes"]}

    def are_all_up(self):
        return set(self.states().values()) == {"up"}

    def count(self, what, count):
        self.log("counted", what=what, count=int(count))

    @contextlib.contextmanager
    def fault(self, kind, victims, *arguments):
        self.log("fault", fault=kind, victims=victims, arguments=arguments, aimed=self.switching.is_set())
        for _ in getattr(self.machine, kind)(victims, *arguments):
            yield
        self.log("healed", fault=kind, victims=victims)

    def restart(self, name):
        """Unless another fault has it down."""
        with self.machine.lock:
            if name in self.machine.processes:
                with self.fault("killed", [name]):
                    pass

    def for_good(self, *fault):
        self.lasting.enter_context(self.fault(*fault))

    def others(self, *names):
        return [name for name in [*self.machine.commands, "operator"] if name not in names]

    def operate(self, *kinds):
        self.operators += [
            background(getattr(self, kind), random.Random(f"{self.settings.seed} {kind}")) for kind in kinds
        ]

    def switches(self, dice):
        while not self.quiet.wait(dice.uniform(0.5, 3) * self.settings.leisure):
            layout = dice.choice(
                [None, None, "dealt", "dealt", "held-turn", "corner-turn", "fetched", "unfused"]
            )
            flags = ["--layout", layout] * bool(layout) + ["--without", dice.choice(self.nodes)] * (
                dice.random() < 0.3
            )
            self.switching.set()
            self.order("switch", *flags, *["--force"] * self.settings.force, layout=layout)
            self.switching.clear()

    def updates(self, dice):
        for version in itertools.count(1):
            if self.quiet.wait(dice.uniform(0.3, 2)):
                return
            table, content = self.job.table(version)
            np.save(path := self.folder / f"key{version}.npy", content)
            earliest = (self.latest["run"] or {}).get("earliest_update") or 0
            at = dice.choice(
                [None, None, earliest + dice.randrange(50_000), earliest + dice.randrange(50_000), 1]
            )
            self.order(
                "set",
                f"{table}={path}",
                *["--at", at] * bool(at),
                through=dice.randrange(3),
                table=table,
                version=version,
                at=at,
            )

    def guests(self, dice):
        """Adds up to three guests, each perhaps reading the one before, and removes them in any order."""
        names = (f"guest{number}" for number in itertools.count())
        while not self.quiet.wait(dice.uniform(0.5, 2)):
            added, reads = [], "plain"
            for name in itertools.islice(names, dice.randint(1, 3)):
                kind = dice.choice(self.job.visitors)
                flags = ["--name", name, "--input", f"feed={reads}", "--subscription", "guest", "--force"]
                self.switching.set()
                if self.order(
                    "add", self.folder / f"{kind}.toml", *flags, guest=name, stage=kind, reads=reads
                ).ok:
                    self.client(name, "reader", f"{name}.out")
                    added, reads = [*added, name], f"{name}.out" if self.settings.chains else reads
                self.switching.clear()
            for name in dice.sample(added, len(added)):
                self.quiet.wait(dice.uniform(0.2, 2))
                self.order("remove", name, through=dice.randrange(3), guest=name)
            self.dismiss_guests()

    def dumps(self, dice):
        path = self.folder / "dump.npy"
        while not self.quiet.wait(dice.uniform(0.3, 1.5)):
            began, first = time.monotonic(), max(min(self.board["acked0"], self.board["acked1"]) - 5000, 0)
            ok = self.order("dump", "--from", first, "-o", path, through=dice.randrange(3)).ok
            self.expect([88], ok == path.exists(), "only a dump that succeeds leaves a file")
            if ok:
                tokens = np.load(path)
                self.log(
                    "dumped",
                    began=began,
                    first=int(first),
                    end=int(first) + len(tokens),
                    crc=zlib.crc32(tokens),
                )
                path.unlink()

    def kills_of_the_recorder(self, dice):
        while not self.quiet.wait(dice.uniform(0.1, 3)):
            with self.machine.lock:
                self.machine.kill("file")
                self.machine.start("file")

    def dismiss_guests(self):
        """Removes those that a failed order has left, and discards the output of any that has no reader."""
        for output in ((self.status() or {}).get("run") or {}).get("outputs", []):
            if (name := output["name"].split(".")[0]) != output["name"] and output["until"] is None:
                self.order(
                    "remove", name, *["--discard-unread"] * (name not in self.machine.commands), guest=name
                )

    def rest_operators(self):
        self.quiet.set()
        done = eventually(lambda: not any(thread.is_alive() for thread in self.operators), 30)
        if self.operators:
            self.operators = (
                self.expect([57], done, "every order returns within 30 s") and self.dismiss_guests() or []
            )

    def finish(self, promises, seconds=30):
        """Ends the stream. All output must then come, with no `seconds` at under a quarter of the rate, or `promises` are broken."""
        self.rest_operators()
        self.log("ending")
        self.board["end"] = max(self.board["sent0"], self.board["sent1"]) + 12_345
        clients = [
            name for name in self.machine.commands if name.startswith(("source", "guest", *self.readers))
        ]
        busy = lambda: [
            name
            for name in clients
            if name in self.machine.processes and self.machine.processes[name].poll() != 0
        ]
        before = self.output()
        while (
            not eventually(lambda: not busy(), seconds)
            and self.output() - before > seconds * self.settings.rate * model.FRAME / 4
        ):
            before = self.output()
        self.expect(promises, not busy(), f"all output comes once the stream has ended; unfinished: {busy()}")
        eventually(lambda: self.order("tables", "--json", seconds=3).ok and self.status(), 10)
