#!/usr/bin/env python3
"""Measures the main job in each of its cases, and prints a line for each trial or search.

    cargo build --release --package retune
    bench/main-job.py --seed 1 base drift p99 node-dies

Most rows are run at a share of what the same build sustains undisturbed, so `base` comes first. Rates that were found
are kept in the --results folder with every report, and a later call uses them. Data folders are in memory.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
MB = 1e6
# As in `retune bench`: a search ends when a rate that held and one that did not are within this ratio.
RESOLUTION = 1.05
MAX_OLD_TRIALS = 4


class Bench:
    """Runs `retune bench` with one seed, and remembers the rates that it finds."""

    def __init__(self, options):
        self.options = options
        options.results.mkdir(parents=True, exist_ok=True)
        self.rates_file = options.results / "rates.json"
        self.rates = json.loads(self.rates_file.read_text()) if self.rates_file.exists() else {}

    def run(self, name, scenario, *flags, binary=None):
        command = [binary or self.options.retune, "bench", ROOT / "scenarios" / scenario, "--in-memory"]
        command += ["--seed", str(self.options.seed), "--json", "--timeline", *flags]
        began = time.monotonic()
        done = subprocess.run(command, capture_output=True, text=True)
        if not done.stdout:
            sys.exit(f"{name}: no report. {done.stderr[-300:]}")
        (self.options.results / f"{name}-{self.options.seed}-{time.time():.0f}.json").write_text(done.stdout)
        report = json.loads(done.stdout)
        print(f"{name}: {summary(report)} [{time.monotonic() - began:.0f} s]", flush=True)
        return report

    def remember(self, name, rate):
        if not rate:
            sys.exit(f"{name}: no rate held")
        self.rates[name] = rate
        self.rates_file.write_text(json.dumps(self.rates))
        return rate

    def rate(self, name):
        if name not in self.rates:
            sys.exit(f"measure `{name}` first")
        return self.rates[name]

    def search(self, name, scenario, guess, *flags):
        report = self.run(name, scenario, "--rate", "sustained", "--guess", spelled(guess), *flags)
        return self.remember(name, report["rate"])

    def undisturbed(self, name, scenario):
        """Finds the undisturbed sustained rate, starting a little under what a short run delivers flat out."""
        flags = ["--undisturbed", "--rate", "flat-out", "--warm-up", "4", "--hold", "8"]
        probe = self.run(f"{name}-probe", scenario, *flags)
        return self.search(name, scenario, 0.9 * probe["delivered_rate"], "--undisturbed")

    def at(self, name, scenario, rate, *flags, binary=None):
        return self.run(name, scenario, "--rate", spelled(rate), *flags, binary=binary)


def spelled(rate):
    return f"{rate / MB:.0f}MB/s"


def summary(report):
    def figure(value):
        return "-" if value is None else f"{value:.3g}"

    def attempt(trial):
        rate = (trial["offered_rate"] or trial["delivered_rate"]) / MB
        return f"{rate:.0f} " + (f"NO ({trial['shortfalls'][0][:34]})" if trial["shortfalls"] else "held")

    outputs = report["outputs"]
    parts = [", ".join(map(attempt, report["trials"]))]
    # Flat out, nothing falls due, so nothing is late or refused.
    if report["trials"][-1]["offered_rate"]:
        parts += [
            "delay " + "/".join(figure(report["delay"][which]) for which in ("p50", "p99", "max")),
            f"stall {figure(report['longest_stall'])}",
            f"refused {report['refused_bytes'] / MB:.0f}",
        ]
    parts += [
        f"repeated {figure(report['repeated_work'])}",
        f"core-s/GB {figure(report['cpu_per_gb'])} and {figure(report.get('source_cpu_per_gb'))}",
        f"memory {report['peak_memory'] / MB:.0f}",
        f"matched {outputs['matched']}/{outputs['delivered']}",
    ]
    if report["updates"]:
        parts.append(f"updates {len(report['updates'])}")
    if not report["passed"]:
        missed = [it for it in report["promises"] if it["outcome"] == "broken"] or report["expectations"]
        parts.append(f"FAILED {json.dumps(missed)[:250]}")
    return "; ".join(parts)


def show_seconds(report, first, last, unit):
    """Prints what was delivered in each second, in hundredths of `unit`, and the worst delay of what fell due in it."""
    seconds = report["timeline"][first:last]
    print(f"  from {first} s, delivered %:", *(f"{100 * it['delivered_bytes'] / unit:.0f}" for it in seconds))
    print("  delay:", *(f"{it['delay'] or 0:.1f}" for it in seconds), flush=True)


def base(bench):
    """the undisturbed sustained rate of main.toml"""
    bench.undisturbed("base", "main.toml")


def drift(bench):
    """the sustained rate of main.toml"""
    bench.search("drift", "main.toml", bench.options.guess * bench.rate("base"))


def old(bench):
    """the same for the --old build, in steps of 5% from 0.8 of `drift`"""
    rate, held, failed = 0.8 * bench.rate("drift"), None, None
    for _ in range(MAX_OLD_TRIALS):
        if bench.at("old", "main.toml", rate, binary=bench.options.old)["rate"]:
            held, rate = rate, rate * RESOLUTION
        else:
            failed, rate = rate, rate / RESOLUTION
        if held and failed:
            return
    print("old: the limit was not bracketed")


def p99(bench):
    """p99 delay under drift at 0.6 and 0.75 of `base`"""
    for share in (0.6, 0.75):
        bench.at(f"p99-{share}", "main.toml", share * bench.rate("base"))


def wide(bench):
    """main-wide.toml at 0.6 of its own undisturbed sustained rate"""
    bench.at("wide-0.6", "main-wide.toml", 0.6 * bench.undisturbed("wide", "main-wide.toml"))


def death(bench, name):
    rate = 0.7 * bench.rate("base")
    show_seconds(bench.at(name, f"faults/{name}.toml", rate), 13, 24, rate)


def node_dies(bench):
    """each second after a node's death at 15 s, as a share of the due rate"""
    death(bench, "node-dies")


def leader_dies(bench):
    """the same after the leader's death; it needs etcd"""
    death(bench, "leader-dies")


def catch_up(bench):
    """each second of a partition from 12 to 22 s and after it, as a share of `base`; it needs root"""
    rate = bench.rate("base")
    report = bench.at("catch-up", "faults/catch-up.toml", 0.5 * rate)
    show_seconds(report, 11, 46, rate)
    healed = report["timeline"][22:]
    seconds = next((count for count, it in enumerate(healed, 1) if (it["delay"] or 0) < 1), len(healed))
    share = sum(it["delivered_bytes"] for it in healed[:seconds]) / seconds / rate
    print(f"  {share:.0%} of `base` in the {seconds} s from the heal until delay was under 1 s", flush=True)


def long(bench):
    """integrations of 1,024 and 16,384 spectra at 0.9 of `drift`"""
    for spectra in (1024, 16384):
        bench.at(f"long-{spectra}", f"long/integrate-{spectra}.toml", 0.9 * bench.rate("drift"))


def bandpass(bench):
    """a stage that pops 300 outputs, at 0.6 of `base`; compare it with `p99`"""
    bench.at("bandpass", "long/bandpass.toml", 0.6 * bench.rate("base"))


def sky(bench):
    """the sustained rate of main-sky.toml, undisturbed and under drift"""
    bench.search("sky-drift", "main-sky.toml", bench.options.guess * bench.undisturbed("sky", "main-sky.toml"))


def weights(bench):
    """new weights every 10 s against none, at 0.7 of the undisturbed rate of `sky`"""
    for name in ("steady", "weights"):
        bench.at(name, f"tables/{name}.toml", 0.7 * bench.rate("sky"))


def search(bench):
    """the sustained rate of the search chain, undisturbed and under drift"""
    bench.search("search-drift", "search.toml", bench.options.guess * bench.undisturbed("search", "search.toml"))


ROWS = {
    row.__name__.replace("_", "-"): row
    for row in (base, drift, old, p99, wide, node_dies, leader_dies, catch_up, long, bandpass, sky, weights, search)
}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="rows:\n" + "\n".join(f"  {name:12} {row.__doc__}" for name, row in ROWS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("rows", nargs="+", choices=ROWS, metavar="ROW")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--retune", type=Path, default=ROOT / "target/release/retune")
    parser.add_argument("--old", type=Path, help="the binary that `old` measures")
    parser.add_argument("--guess", type=float, default=0.83, help="the share at which searches under drift start")
    parser.add_argument("--results", type=Path, default=ROOT / "target/main-job")
    options = parser.parse_args()
    if "old" in options.rows and not options.old:
        parser.error("`old` needs --old")
    bench = Bench(options)
    for name in options.rows:
        ROWS[name](bench)


if __name__ == "__main__":
    main()
