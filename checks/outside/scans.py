"""Runs in which `retune replace` starts one scan after another, with their scenes and their judge.

Each scan is the usual program with another key and cost. Its outputs' names begin with its *prefix*.
"""

import itertools
import json
import random
import re
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import model
import numpy as np
from judge import Judge, number
from restarts import STORMY, blackout
from scenes import scene, storm
from trial import Trial, eventually

SCAN_SCENES = ("scans", "scan_storm", "scan_blackout")
SCANS = {"readers": "who,plain,loop", "state": True, "sliced": False, "lanes": 32, "rate": 10}
FIRST_KEY = 10**6


class ScanTrial(Trial):
    def begin(self) -> None:
        self.scans: list[tuple[str, int]] = []
        self.announce("", 0, self.settings.turns, 0)
        super().begin()

    def client(self, name: str, role: str, *arguments: object) -> None:
        super().client(name, *(["follower"] if name in self.readers else [role, *arguments]))

    def announce(self, prefix: str, start: int, turns: int, key: int) -> None:
        self.log("scan", prefix=prefix, start=start, turns=turns, key=key)
        self.scans.append((prefix, start))
        (draft := self.folder / "scans").write_text(json.dumps(self.scans))
        draft.replace(self.folder / "scans.json")

    def save_key(self, version: int) -> Path:
        np.save(path := self.folder / f"key{version}.npy", model.key(version, self.settings.lanes))
        return path

    def start_by_status(self, output: str) -> int | None:
        """How the manual says to learn an unknown outcome."""
        status = eventually(lambda: (it := self.status()) and it["confirmed"] and it, 60)
        return next((it["from"] for it in status["run"]["outputs"] if it["name"] == output), None)

    def guests(self, dice: random.Random) -> None:
        """Replaces the program: at once, later, in the past, or before a queued scan. Some scans get a guest."""
        second = self.settings.rate * model.FRAME
        for count in itertools.count(1):
            if self.quiet.wait(dice.uniform(0, 1.5)):
                return
            name, turns, key = f"scan{count}", dice.randint(1, 9), FIRST_KEY + count
            (folder := self.folder / name).mkdir()
            model.write_programs(folder, **vars(self.settings) | {"turns": turns})
            ahead, queued = int(self.board["due"]) + dice.randrange(4 * second), self.scans[-1][1]
            at = dice.choice([None] * 4 + [ahead, ahead, queued, queued + dice.randrange(200), 1])
            flags = [f"--subscription={it}={it}" for it in self.readers] + ["--at", at] * (at is not None)
            flags += ["--name", name, f"-Dkey={self.save_key(key)}", "--force"]
            self.switching.set()
            answer = self.order("replace", folder / "host.toml", *flags, scan=name, at=at, seconds=100)
            self.switching.clear()
            start = number(r"position (\d+)", answer.said) if answer.ok else None
            if (start := self.start_by_status(f"{name}.who") if answer.unknown else start) is None:
                continue
            self.announce(f"{name}.", start, turns, key)
            if dice.random() < 0.2:
                self.add_guest(f"guest{count}", f"{name}.plain")

    def add_guest(self, name: str, reads: str) -> None:
        flags = ["--name", name, "--input", f"feed={reads}", "--subscription", "guest", "--force"]
        answer = self.order("add", self.folder / "accumulate.toml", *flags, guest=name, reads=reads)
        if answer.ok or answer.unknown and self.start_by_status(f"{name}.out") is not None:
            self.client(name, "reader", f"{name}.out")

    def updates(self, dice: random.Random) -> None:
        """Changes the key of one of the last scans, which may not have begun, or may have ended."""
        for version in itertools.count(1):
            if self.quiet.wait(dice.uniform(0.2, 1)):
                return
            table = dice.choice(self.scans[-2:])[0] + "key"
            if self.order("set", f"{table}={self.save_key(version)}", version=version, table=table).unknown:
                eventually(lambda: self.order("tables", "--json", seconds=3).ok, 60)

    def dismiss_guests(self) -> None:
        self.board["go"] = 1


@scene(**SCANS, lead=0.5, leisure=3, credentials=[True, False])
def scans(t: ScanTrial) -> None:
    """Scans follow each other with no fault, among switches, updates and guests."""
    t.operate("switches", "updates", "guests")
    time.sleep(70)
    t.finish([7, 139])


@scene(
    **SCANS | STORMY | {"seconds": 90},
    lead=[0.5, 2],
    leisure=3,
    etcd=[True, False],
    homes=[0, 2],
    chains=True,
)
def scan_storm(t: ScanTrial) -> None:
    """The same in a storm."""
    t.log("at stake", promises=[138])
    storm(t)


@scene(**SCANS, lead=0.5, power=True, etcd=[True, False], nodes=[3, 4], flushes=True, force=True, leisure=3)
def scan_blackout(t: ScanTrial) -> None:
    """The same through power cuts, once the run has begun to forget its first scans."""
    t.log("at stake", promises=[16, 138])
    t.operate("guests")
    has_forgotten = eventually(lambda: len(t.latest["run"]["outputs"]) < 3 * (len(t.scans) - 2), 70)
    t.expect([140], has_forgotten, "the run forgets old scans")
    blackout(t)


class ScanJudge(Judge):
    def checks(self) -> list[Callable[[], None]]:
        return [self.replacements, self.outputs, self.stalls, self.processes]

    def replacements(self) -> None:
        listed = set()
        for e, status in self.statuses:
            outputs = status["run"]["outputs"]
            listed |= {it["name"] for it in outputs}
            running = [it["name"] for it in outputs if it["until"] is None and "guest" not in it["name"]]
            is_one = len(running) == 3 and len({name.rpartition(".")[0] for name in running}) == 1
            self.rule([138], is_one, f"the outputs without an end were {running}", e)
        for e in self.events["replace"]:
            if e.ok:
                start = number(r"position (\d+)", e.said)
                acked = min(self.acked_before(source, e.began) for source in (0, 1))
                holds = e.at in (None, start) and start >= acked
                self.rule([137], holds, f"{e.scan} starts at {start}, with {acked} acknowledged", e)
            elif not e.unknown:
                self.rule([53, 138], f"{e.scan}.who" not in listed, f"{e.scan} started after: {e.said}", e)
        self.counts["scans"] = len(self.events["scan"]) - 1
        kept = {it["name"] for it in self.final["outputs"]}
        self.counts["scans forgotten"] = sum(f"{e.prefix}who" not in kept for e in self.events["scan"])

    def versions(self) -> dict[str, dict[int, int]]:
        """For each table, its versions by position. Of two at one position, the later stands."""
        found = [(e.version, e.table, number(r"(\d+)\s*$", e.said)) for e in self.events["set"] if e.ok]
        for e in (e for e in self.events["tables"] if e.ok):
            for it in json.loads(e.said)["version"]:
                if (key := re.search(r"key(\d+)\.npy", it["origin"])) and int(key[1]) < FIRST_KEY:
                    found.append((int(key[1]), it["table"], it["from"]))
        versions: dict[str, dict[int, int]] = defaultdict(dict)
        for version, table, position in sorted(found):
            versions[table][position] = version
        return versions

    def expected(self) -> tuple[dict[str, np.ndarray], dict[str, int]]:
        """Every output, and how many tokens it has: those whose turn is before the start of any later scan.

        The arrays go on beyond that, since a reader that is out of touch may too (K28).
        """
        owners, versions, scans = self.content(), self.versions(), self.events["scan"]
        expected, lengths, beyond = {}, {}, 20 * self.settings.rate * model.FRAME
        for at, e in enumerate(scans):
            span = max(min((later.start for later in scans[at + 1 :]), default=len(owners)) - e.start, 0)
            needed = owners[: e.start + span + beyond]
            settings = vars(self.settings) | {"turns": e.turns, "start": e.start}
            sums = model.outputs(needed, {0: e.key} | versions[f"{e.prefix}key"], **settings)
            for name, tokens in (sums | {"who": needed[e.start :]}).items():
                expected[e.prefix + name] = tokens
                lengths[e.prefix + name] = min(len(tokens), span if name == "who" else -(-span // model.OVER))
            self.counts["scans cancelled"] = self.counts.get("scans cancelled", 0) + (not span)
        for e in (e for e in self.events["add"] if e.ok):
            first = number(r"from token (\d+)", e.said)
            expected[f"{e.guest}.out"] = model.GUESTS["accumulate"][1](expected[e.reads][first:])
            lengths[f"{e.guest}.out"] = max(lengths[e.reads] - first, 0)
        return expected, lengths

    def outputs(self) -> None:
        (expected, lengths), reached = self.expected(), defaultdict(int)
        starts = {f"{e.prefix}who": e.start for e in self.events["scan"]}
        for e in self.events["got"]:
            name = getattr(e, "scan", "") + e.output
            first, end = e.first - starts.get(name, 0), e.end - starts.get(name, 0)
            # A reader that is killed just after it has recorded some tokens asks for them again.
            is_repeat = first < reached[name] and any(e.name in it.victims for it in self.faults)
            self.rule([3, 137], first == reached[name] or is_repeat, f"{name} went on at {first}", e)
            reached[name] = end
            if e.output != "who" and name in expected:
                is_exact = np.array_equal(e.data, expected[name][first:end])
                self.rule([2, 59, 136, *self.under_faults], is_exact, f"{name} is wrong in {first}..{end}", e)
                self.counts["tokens compared"] = self.counts.get("tokens compared", 0) + end - first
        for e in (e for e in self.events["ended"] if e.output in expected):
            got, due = reached[e.output], lengths[e.output]
            holds = got == due or bool(self.faults) and got > due
            self.counts["outputs read beyond their end"] = self.counts.get(
                "outputs read beyond their end", 0
            ) + (got > due)
            self.rule([29, 137], holds, f"{e.output} ended at {got} in place of {due}", e)
