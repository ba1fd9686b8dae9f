"""Compares retune with Apache Flink on the same cores, in turn. Start it with run.sh."""

import argparse
import os
import random
import shutil
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median
from tempfile import mkdtemp

import trials
from cluster import HERE

FLINK = trials.read(HERE / "flink.toml")
# The events are met at this share of the slower system's rate.
LOAD = 0.5


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--systems", default="flink,retune", help="flink+NAME+NAME is Flink with variants from flink.toml")
    add("--trials", default="rate,events", help="which kinds to run")
    add("--rounds", type=int, default=3, help="how many turns each system has")
    add("--nodes", type=int, default=trials.read(HERE / "rate.toml")["cluster"]["nodes"], help="of one core")
    add("--warm-up", type=float, default=10, help="seconds before a rate is measured")
    add("--hold", type=float, default=60, help="seconds for which it is measured")
    add("--rate", type=float, help="MB/s during the events, if not 50%% of the slower system's")
    options = parser.parse_args()
    if options.trials == "events" and not options.rate:
        parser.error("the events alone need a --rate")
    if len(os.sched_getaffinity(0)) < options.nodes + 2:
        parser.error("it takes a core for each node, one for control and some for clients; lower --nodes")
    return options


def settings(system, kind):
    chosen = FLINK["settings"] | FLINK.get(kind, {})
    for variant in system.split("+")[1:]:
        chosen |= FLINK["variants"][variant]
    return chosen


def trial(bench, options, system, kind):
    if system == "retune" and kind == "rate":
        return trials.retune_rate(bench, options.warm_up, options.hold)
    if system == "retune":
        return trials.retune_events(bench, options.rate * 1e6)
    with bench.flink(settings(system, kind)) as cluster:
        if kind == "rate":
            return trials.flink_rate(bench, cluster, settings(system, kind), options.warm_up, options.hold)
        trials.flink_warm_up(bench, cluster, settings(system, kind))
        return trials.flink_events(bench, cluster, settings(system, kind), options.rate * 1e6)


def report(figures):
    """Every run of each figure, and retune's median over each Flink's. All of retune's outputs are final."""
    for name, systems in figures.items():
        ours, cells = figures[name.removesuffix(", at commit")].get("retune"), []
        for system, values in systems.items():
            runs = " ".join(f"{value:.{0 if 'MB/s' in name else 2}f}" for value in values)
            theirs = ours and system != "retune" and median(values)
            cells.append(f"{system} {runs}" + (f" (ratio {median(ours) / theirs:.2f})" if theirs else ""))
        print(f"{name}: {'; '.join(cells)}")


def main():
    options, folder = arguments(), Path(mkdtemp(prefix="retune-flink-", dir="/dev/shm"))
    bench = trials.Bench(options.nodes, sorted(os.sched_getaffinity(0)), random.randrange(10**6), folder)
    os.sched_setaffinity(0, bench.cores[options.nodes + 1 :])
    print(f"seed {bench.seed}; if anything fails, the logs stay in {folder}", file=sys.stderr)
    figures = defaultdict(lambda: defaultdict(list))
    for kind in options.trials.split(","):
        if kind == "events" and not options.rate:
            rates = [median(runs) for name in figures if "MB/s" in name for runs in figures[name].values()]
            options.rate = LOAD * min(rates) * (options.nodes + 1)
        for system in options.systems.split(",") * options.rounds:
            found = trial(bench, options, system, kind)
            print(system, {name: round(value, 2) for name, value in found.items()}, file=sys.stderr)
            for name, value in found.items():
                figures[name][system].append(value)
    checked = bench.check_flink() if bench.digests else 0
    model = next(line for line in open("/proc/cpuinfo") if line.startswith("model name")).split(": ")[1]
    load = f"; events at {options.rate:.0f} MB/s" if options.rate else ""
    print(f"{model.strip()}; {options.nodes} nodes{load}; {checked} outputs of Flink checked, all right")
    report(figures)
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
