"""The two kinds of trial, for each system. Each returns its figures by name."""

import json
import random
import subprocess
import sys
import time
import tomllib
from bisect import bisect
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import groupby, pairwise
from pathlib import Path
from tempfile import mkdtemp

from cluster import HERE, TARGET, Cluster, wait_for
from consumer import Consumer

UNIT_BYTES = 64 << 20
# How far the filter's history reaches into the next unit.
HISTORY = 7 / 64
# Seconds of delay within which a stream counts as recovered, as in docs/benchmarks.md.
DEADLINE = 2
# Seconds for which Flink runs flat out before the events.
WARM_UP = 4


def read(path):
    return tomllib.loads(path.read_text())


EVENTS = read(HERE / "events.toml")
ANTENNAS = read(HERE / "../../scenarios/main.toml")["sources"][0]["shares"]


@dataclass
class Bench:
    nodes: int
    cores: list
    seed: int
    folder: Path
    # Every (unit, hash) that Flink has given.
    digests: list = field(default_factory=list)

    def place(self, name):
        return Path(mkdtemp(prefix=f"{name}-", dir=self.folder))

    def retune(self, scenario, *options):
        """Returns its output, and the folder of its records."""
        place = self.place("retune")
        words = [TARGET / "release/retune", "bench", HERE / scenario, "--records", place, *options]
        words += ["--nodes", self.nodes, "--seed", self.seed, "--cores", ",".join(map(str, self.cores))]
        with open(place / "stderr.log", "w") as log:
            return subprocess.run(map(str, words), stdout=subprocess.PIPE, stderr=log).stdout, place

    @contextmanager
    def flink(self, settings):
        place = self.place("flink")
        scenario = place / "scenario.toml"
        scenario.write_text(f'extends = "{HERE}/rate.toml"\ncluster = {{ nodes = {self.nodes} }}\n')
        with Cluster(settings, self.nodes, self.cores, scenario, self.seed, place) as cluster:
            yield cluster

    def check_flink(self):
        """Compares every hash with that of `retune bench`'s own checker."""
        rate = f"{(max(self.digests)[0] + 3) * UNIT_BYTES}B/s"
        _, place = self.retune("rate.toml", "--role", "checker", "--rate", rate, "--warm-up", 0, "--hold", 1)
        answers = [it for kind in ("expected", "plain") for _, it in events(place / "checker0.jsonl", kind)]
        answers = {(it["tokens"]["start"], it["hash"]) for it in answers}
        assert len(answers) == len(dict(answers)), "the compiled program differs from the plain reference"
        assert not (wrong := set(self.digests) - answers), f"Flink gave {len(wrong)} wrong outputs"
        return len(self.digests)


def events(path, kind):
    entries = map(json.loads, path.read_text().splitlines())
    return [(entry["at"], entry["event"][kind]) for entry in entries if kind in entry["event"]]


def retune_report(bench, scenario, *options):
    output, place = bench.retune(scenario, "--json", *options)
    assert output, f"retune gave no report; see {place}"
    report = json.loads(output)
    assert report["passed"], f"retune failed its own checks: {report['promises']}; see {place}"
    return report, place


def retune_rate(bench, warm_up, hold):
    report, _ = retune_report(bench, "rate.toml", "--warm-up", warm_up, "--hold", hold)
    return {
        "MB/s a core, flat out": report["delivered_rate"] / report["cores"] / 1e6,
        "core-s/GB": report["cpu_per_gb"],
        "core-s/GB of clients": report["client_cpu_per_gb"],
    }


def retune_events(bench, rate):
    _, place = retune_report(bench, "events.toml", "--rate", f"{rate:.0f}B/s")
    received = events(place / "trial0/consumer0.jsonl", "received")
    times = [at for at, it in received for _ in range(it["tokens"]["start"], it["tokens"]["end"])]
    return disruption(times, UNIT_BYTES / rate)


@contextmanager
def flink_job(bench, cluster, settings, start, period):
    consumer = Consumer(bands=1 if settings["job.layout"] == "dealt" else bench.nodes)
    own = {"job.antennas": ",".join(map(str, ANTENNAS)), "job.nodes": bench.nodes}
    own |= {"job.start": round(start * 1e3), "job.period": period * 1e3, "job.consumer-port": consumer.port}
    yield settings | own, consumer
    assert not (twice := consumer.committed_twice()), f"Flink committed these twice: {twice}"
    bench.digests += consumer.digests


def flink_warm_up(bench, cluster, settings):
    """A first job lets the JVMs compile their code and build the kernels."""
    with flink_job(bench, cluster, settings, 0, 0) as (settings, consumer):
        job = cluster.submit(settings)
        wait_for("the first output", lambda: consumer.in_order(consumer.arrived))
        time.sleep(WARM_UP)
        cluster.cancel(job)


def flink_rate(bench, cluster, settings, warm_up, hold):
    """Sources go as fast as they are let, and no limit is set on delay."""
    with flink_job(bench, cluster, settings, 0, 0) as (settings, consumer):
        job = cluster.submit(settings)
        wait_for("the first output", lambda: consumer.in_order(consumer.arrived))
        time.sleep(warm_up)
        start, before = time.time(), cluster.processor_seconds()
        time.sleep(hold)
        end, after = time.time(), cluster.processor_seconds()
        checkpoints = cluster.rest(f"jobs/{job}/checkpoints")["counts"]
        cluster.cancel(job)
    assert checkpoints["completed"], "without checkpoints it is not exactly-once"
    times = consumer.in_order(consumer.arrived)
    gb = (bisect(times, end) - bisect(times, start)) * UNIT_BYTES / 1e9
    return {
        "MB/s a core, flat out": 1e3 * gb / (end - start) / (bench.nodes + 1),
        "core-s/GB": (after[0] - before[0]) / gb,
        "core-s/GB of clients": (after[1] - before[1]) / gb,
    }


def flink_events(bench, cluster, settings, rate):
    start, period = time.time() + 1, UNIT_BYTES / rate
    (away, back, kill, end), nodes = moments()[1:], bench.nodes

    def until(moment):
        time.sleep(max(0, start + moment - time.time()))

    with flink_job(bench, cluster, settings, start + HISTORY * period, period) as (settings, consumer):
        job = cluster.submit(settings)
        for moment, parallelism in [(away, nodes - 1), (back, nodes)]:
            until(moment)
            job = cluster.rescale(job, settings, parallelism)
        until(kill)
        random.choice(cluster.workers).kill()
        until(end)
        units = int(end / period)
        wait_for("the last commit", lambda: len(consumer.in_order(consumer.committed)) >= units)
        cluster.cancel(job)
    arrivals, commits = (
        disruption([at - start for at in consumer.in_order(times)[:units]], period)
        for times in (consumer.arrived, consumer.committed)
    )
    return arrivals | {f"{name}, at commit": value for name, value in commits.items()}


def moments():
    """When the measured part starts, the node goes, it returns, one is killed, and the stream ends."""
    load, (drain, kill) = EVENTS["load"], EVENTS["fault"]
    return load["warm_up"], drain["at"], drain["at"] + drain["lasting"], kill["at"], sum(load.values())


def disruption(times, period):
    """The figures of either system, from when each of its outputs came."""
    calm, away, back, kill, _ = moments()
    delays = [(at, at - (unit + 1 + HISTORY) * period) for unit, at in enumerate(times)]

    each_second = groupby(delays, lambda it: int(it[0]))
    print("worst delays:", *(f"{at}:{max(it for _, it in some):.1f}" for at, some in each_second), file=sys.stderr)

    def stall(start, end):
        return max((b - a - period for a, b in pairwise(times) if start < b <= end), default=0)

    return {
        "median delay": sorted(delay for _, delay in delays)[len(delays) // 2],
        "stall, calm": stall(calm, away),
        "stall, node out": stall(away, back),
        "stall, node in": stall(back, kill),
        "stall, kill": stall(kill, times[-1]),
        "worst delay, kill": max(delay for at, delay in delays if at > kill),
        "recovery, kill": max((at - kill for at, delay in delays if at > kill and delay > DEADLINE), default=0),
    }
