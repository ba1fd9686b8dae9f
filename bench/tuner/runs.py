"""Runs scenarios side by side, each on cores of its own, and reads back what they recorded."""

import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
NODES = 12
# How runs' names begin, the most urgent first: those that others take their load from, and then the longest.
URGENT = ("undisturbed", "all-", "noise", "survey", "drift", "flapping", "phases", "final")


class Lanes:
    """Sets of cores. A free one goes to the run that most still hangs on, so that no long one is left to the end."""

    def __init__(self, count):
        cores = sorted(os.sched_getaffinity(0))
        width = len(cores) // count
        self.free = [cores[lane * width : (lane + 1) * width] for lane in range(count)]
        self.waiting, self.changed = [], threading.Condition()

    @contextmanager
    def take(self, urgency):
        with self.changed:
            self.waiting.append(urgency)
        time.sleep(0.5)  # Those that ask at the same moment are weighed together.
        with self.changed:
            self.changed.wait_for(lambda: self.free and urgency == max(self.waiting))
            self.waiting.remove(urgency)
            cores = self.free.pop()
            self.changed.notify_all()
        try:
            yield cores
        finally:
            # What this run's end sets off gets in line first.
            threading.Timer(0.5, self.give_back, [cores]).start()

    def give_back(self, cores):
        with self.changed:
            self.free.append(cores)
            self.changed.notify_all()


class Lab:
    """At scale k a node has 1/k of a core and a frame 1/k of its size, so every time stays as it was."""

    def __init__(self, retune, folder, options):
        self.retune, self.folder, self.scale, self.seeds = retune, folder, options.scale, options.seeds
        self.channels = options.channels // options.scale
        self.plan_seconds, self.noise_seconds = options.plan_seconds, options.noise_seconds
        self.lanes = Lanes(options.lanes)
        self.locks = defaultdict(threading.Lock)

    def defines(self, program):
        parameters = tomllib.loads((ROOT / f"programs/{program}.toml").read_text()).get("parameters", {})
        if parameters.get("channels") == 1024:
            return {"channels": self.channels}
        return {"antennas": 256} if program == "receiver" else {}

    def run(self, name, scenario, program="kestrel", flags=(), **changes):
        """With no program it runs the scenario's own. A run that has been made before is read, and not made again."""
        run = Run(self.folder / name)
        with self.locks[name]:
            if not (run.folder / "report.json").exists():
                shutil.rmtree(run.folder, ignore_errors=True)
                run.folder.mkdir(parents=True)
                self.write_scenario(run.folder / "scenario.toml", scenario, program, changes)
                self.make(run.folder, flags)
        return run

    def survey(self, make_run, name, plans):
        """As `in_turn`, for every plan. A slow switch takes the time of the plans after it, so those run again."""
        found = {}
        for attempt in range(3):
            if left := [plan for plan in plans if plan not in found]:
                found |= in_turn(make_run, f"{name}-{attempt}", left, self.plan_seconds + 3 * attempt)
        return found

    def write_scenario(self, path, scenario, program, changes):
        settings = {"extends": str(ROOT / "scenarios" / scenario)}
        if program:
            settings |= {"program": str(ROOT / f"programs/{program}.toml"), "define": self.defines(program)}
        if program not in (None, "kestrel", "search"):
            settings |= {"consumers": [], "sources": [{"count": 2}] if program in ("receiver", "monitor") else []}
        settings["define"] = settings.get("define", {}) | changes.pop("define", {})
        cluster = {"in_memory": True}
        if self.scale > 1:
            megabytes = 1500 // self.scale
            cluster |= {"core_share": 1 / self.scale, "memory": f"{megabytes}MB", "disk": f"{megabytes + 200}MB"}
        cluster |= changes.pop("cluster", {})
        settings |= {"cluster": cluster, **changes}
        path.write_text("".join(f"{key} = {toml(value)}\n" for key, value in settings.items()))

    def make(self, folder, flags):
        urgency = -next((rank for rank, start in enumerate(URGENT) if folder.name.startswith(start)), len(URGENT))
        words = [self.retune, "bench", folder / "scenario.toml", "--json", "--timeline", *flags]
        words += ["--records", folder / "records", "--seed", str(random.randrange(10**6))]
        with self.lanes.take(urgency) as cores:
            began = time.monotonic()
            done = subprocess.run([*words, "--cores", ",".join(map(str, cores))], capture_output=True, text=True)
        print(f"{folder.name} took {time.monotonic() - began:.0f} s", file=sys.stderr)
        if not done.stdout:
            raise RuntimeError(f"{folder.name} gave no report: {done.stderr}")
        (folder / "report.json").write_text(done.stdout)


class Run:
    def __init__(self, folder):
        self.folder = folder

    @cached_property
    def report(self):
        return json.loads((self.folder / "report.json").read_text())

    @cached_property
    def trial(self):
        return self.folder / f"records/trial{len(self.report['trials']) - 1}"

    @cached_property
    def statuses(self):
        return [(line["at"], line["status"]) for line in lines(self.trial / "statuses.ndjson")]

    def why(self):
        """The reasons that `retune why` gave at the end."""
        return [decision["reason"] for decision in json.loads((self.trial / "why.json").read_text())]

    def events(self, kind, writer="conductor"):
        entries = lines(self.trial / f"{writer}.jsonl")
        return [(entry["at"], entry["event"][kind]) for entry in entries if kind in entry["event"]]

    def node(self, name):
        """Its part of each status."""
        return [(at, node) for at, status in self.statuses for node in status["nodes"] if node["name"] == name]

    def switches(self, start=0, end=1e9):
        return sum(start <= at < end for at, _ in self.events("epoch"))

    def rate(self, start, end):
        """Bytes of input a second, along the line that best fits what was delivered in these seconds."""
        total, points = 0, []
        for second in self.report["timeline"]:
            points.append((second["start"], total))
            total += second["delivered_bytes"]
        points = [point for point in points if start <= point[0] <= end]
        middle = sum(time for time, _ in points) / len(points)
        return sum((t - middle) * b for t, b in points) / sum((t - middle) ** 2 for t, _ in points)

    def mean_rate(self, start, end):
        """Bytes of input a second. Unlike `rate`, it counts a stall at the start in full."""
        return sum(it["delivered_bytes"] for it in self.report["timeline"] if start <= it["start"] < end) / (end - start)

    def broken(self):
        return [promise["number"] for promise in self.report["promises"] if promise["outcome"] == "broken"]


def in_turn(make_run, name, plans, seconds):
    """Runs each plan flat out for so long. Gives its rate, its forecast, and the model's last word on it."""
    switches = {"count": len(plans), "first": 6, "every": seconds, "plans": [str(plan) for plan in plans]}
    load = {"rate": "flat-out", "warm_up": 0, "hold": 8 + seconds * len(plans)}
    run = make_run(name, switches=switches, load=load)
    steps, commits = run.events("switch"), run.events("epoch")
    found = {}
    for began, step in (entry for entry in steps if entry[1]["step"] == "retire"):
        # A plan runs on until the next is committed, and building its kernels takes little from it.
        ended = next((at for at, _ in commits if at > began), min(began + seconds, load["hold"] - 1))
        told = [status["run"] for at, status in run.statuses if began <= at < ended - 0.3]
        if ended - began >= 3 and told:
            measured = run.rate(began + 0.5, ended)
            found[plans[step["number"] - 1]] = (measured, told[-1]["forecast"], told[-1]["capacity"])
    return found


def together(function, items):
    items = list(items)
    with ThreadPoolExecutor(len(items)) as pool:
        return list(pool.map(function, items))


def each(values, form="{:.1f}"):
    return "/".join("never" if value is None else form.format(value) for value in values)


def speed(rate):
    return f"{rate / 1e6:.1f}MB/s"


def scenario_file(name):
    return tomllib.loads((ROOT / "scenarios" / name).read_text())


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return json.dumps(value)
