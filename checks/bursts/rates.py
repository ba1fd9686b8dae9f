"""Counts the trigger's misses and false alarms on the seeded skies of tests/kit/burst_skies.py."""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

import retune

sys.path.append(str(Path(__file__).parents[2] / "tests/kit"))
from burst_skies import KINDS, Array, seeded_sky, tally


def raw_scores(array: Array) -> retune.Program:
    program = retune.Program()
    powers = program.input("powers", f"f32[beam={array.beams}, channel={array.channels}]")
    white = program.stage("whiten", powers, block=256, recover=True).delayed(array.trials - 1)
    sums = program.stage("dedisperse", white, trials=array.trials, highest=620e6, lowest=580e6)
    program.output("scores", program.stage("boxcar", sums.delayed(31), block=32))
    return program


def main(options: argparse.Namespace, folder: str) -> None:
    def run(*words: str) -> str:
        return subprocess.run([options.retune, *words], check=True, capture_output=True, text=True).stdout

    file, totals = f"{folder}/cluster.toml", defaultdict(Counter)
    run("up", "--dir", folder, "--nodes=2", "--cores=2", "--memory=2GiB", "--disk=2GiB")
    try:
        cluster = retune.Cluster(file)
        for kind, beams, seed in itertools.product(options.kinds, options.beams, options.seeds):
            array = Array(beams, options.channels, options.trials)
            sky = seeded_sky(array, kind, seed)
            cluster.submit(raw_scores(array) if options.c374c22e else array.search())
            cluster.feed("powers", sky.powers, close=True)
            counts = tally(sky, [json.loads(it) for it in run("-c", file, "trigger").splitlines()])
            totals[kind].update(counts)
            cluster.stop()
    finally:
        run("down", "--dir", folder)
    for kind, counts in [*totals.items(), ("all", sum(totals.values(), Counter()))]:
        print(f"{kind:22}", *(f"{counts[it]:9} {it}" for it in ["spectra", "bursts", "missed", "false"]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("retune", help="the command")
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS, metavar="KIND")
    parser.add_argument("--beams", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--channels", type=int, default=64)
    parser.add_argument("--trials", type=int, default=200)
    parser.add_argument(
        "--c374c22e", action="store_true", help="the command is of that release, which read a `boxcar`"
    )
    with tempfile.TemporaryDirectory() as scratch:
        main(parser.parse_args(), f"{scratch}/cluster")
