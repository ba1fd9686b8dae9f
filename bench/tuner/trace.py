"""Turns a trial's statuses into a trace for the tuner's tests: `trace.py TRIAL_FOLDER > NAME.txt`.

A line is a quarter of a second. For each node it has the percent of its cores' share that it got while it
worked, and the percent of the usual work that it did with that. An idle node repeats its last figures.
"""

import statistics
import sys
import tomllib
from pathlib import Path

from runs import lines

STEP = 0.25


def counters(node):
    usage, seconds = node["usage"], lambda time: time["secs"] + time["nanos"] / 1e9
    workers, pieces = usage["meters"]["workers"], usage["pieces"][:1]
    work, processor = sum(it["work"] for it in pieces), sum(seconds(it["processor"]) for it in pieces)
    return seconds(workers["granted"]), seconds(workers["elapsed"]), work, processor


def main(trial):
    share = tomllib.loads((trial / "scenario.toml").read_text())["cluster"]["core_share"]
    statuses = [line for line in lines(trial / "statuses.ndjson") if line["at"] > 0]
    rows = [[counters(node) for node in line["status"]["nodes"]] for line in statuses]
    usual = statistics.median(work / processor for _, _, work, processor in rows[-1])
    figures, time = [[100, 100] for _ in rows[0]], 0
    for line, before, after in zip(statuses[1:], rows, rows[1:]):
        for figure, old, new in zip(figures, before, after):
            granted, elapsed, work, processor = (b - a for a, b in zip(old, new))
            if elapsed > 0.05:
                figure[0] = max(1, min(100, round(100 * granted / elapsed / share)))
            if work > 0:
                figure[1] = round(100 * work / processor / usual)
        while time < line["at"]:
            print(" ".join(f"{granted}:{done}" for granted, done in figures))
            time += STEP


main(Path(sys.argv[1]))
