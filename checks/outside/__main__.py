"""Checks the promises of PROMISES.md from outside. Exits with 1 if one is broken, and with 2 if a run gave no verdict."""

import argparse
import itertools
import json
import os
import random
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import threading
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import absences  # noqa: F401 (it adds its scenes)
import homes  # noqa: F401 (it adds its scenes)
import laggards  # noqa: F401 (it adds its scenes)
import probations  # noqa: F401 (it adds its scenes)
import record
import restarts  # noqa: F401 (it adds its scenes)
import spoil
import upkeep  # noqa: F401 (it adds its scenes)
import waivers  # noqa: F401 (it adds its scenes)
from beams import BeamJudge
from gateways import ARRAY_SCENES, ArrayJudge, ArrayTrial
from judge import Judge
from losses import LOSS_JUDGES
from machine import NEXT, OLD
from nights import NightJudge, NightTrial
from racks import CHAIN_SCENES, ChainJudge, ChainTrial
from scans import SCAN_SCENES, ScanJudge, ScanTrial
from scenes import SCENES, draw
from successors import SuccessorJudge
from trial import Trial
from upgrades import OneStopTrial

HERE = Path(__file__).absolute().parent
LEFT_OUT = ["upgrade"] * (not NEXT) + ["one_stop"] * (not OLD)
ROTA = [name for name in [*SCENES, "storm", "storm"] if name not in LEFT_OUT]
# The longest come first. Those of the second list time their switches, and so get four cores each.
TOUR = """given_up_input suppliers home_storm beam_storm long_beams stirred storm archive probation scan_storm
drives successors successors late_home bad_home relay array fast_array turns visit one_stop one_stop schedule moving home_machine
home_blackout rivals full_store double_loss rack_feed hung""".split()
TIMED_TOUR = ["bad_plan", "busy_plan", "calm", "backlog", "calm_beams", "scans"]
TRIALS = dict.fromkeys(ARRAY_SCENES, ArrayTrial) | dict.fromkeys(CHAIN_SCENES, ChainTrial)
TRIALS |= dict.fromkeys(SCAN_SCENES, ScanTrial) | {"schedule": NightTrial, "one_stop": OneStopTrial}
JUDGES = dict.fromkeys(ARRAY_SCENES, ArrayJudge) | dict.fromkeys(CHAIN_SCENES, ChainJudge)
JUDGES |= dict.fromkeys(SCAN_SCENES, ScanJudge) | LOSS_JUDGES | {"schedule": NightJudge, "successors": SuccessorJudge}


def play(folder, settings):
    """The first process of the run's own namespaces. When it exits, so does every other."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    def give_up(failure):
        traceback.print_exception(failure.exc_value)
        os._exit(2)

    threading.excepthook = give_up
    trial = TRIALS.get(settings["scene"], Trial)
    SCENES[settings["scene"]][0](trial(folder, settings))
    os._exit(0)


def run(scene, seed):
    pairs = [each.split("=") for each in options.set]
    changes = {
        key: json.loads(value) if re.match(r"\d|true|false|null", value) else value for key, value in pairs
    }
    settings, folder = (
        draw(scene, seed) | changes | {"scene": scene, "seed": seed},
        Path(tempfile.mkdtemp(prefix=f"{scene}-{seed}-")),
    )
    seconds = 150 + max(settings.get("seconds", 0), 70)
    private = ["timeout", "-sKILL", str(seconds), "unshare", "--pid", "--mount-proc", "--kill-child"]
    private += ["--net"] * (settings["cluster"] in (None, "up"))
    played = subprocess.run(
        [*private, sys.executable, HERE, "--play", folder, json.dumps(settings)],
        check=False,
        capture_output=True,
        text=True,
    )
    return judge(folder, played.returncode and (played.stderr.strip() or "it ran out of time"))


def judge(folder, failure=None):
    """What a run recorded before it failed still counts. Records are kept unless all is well."""
    events, verdict = record.load(folder), None
    try:
        verdict = JUDGES.get(events[0].scene, BeamJudge if events[0].chain else Judge)(events)
    except Exception:  # noqa: BLE001
        failure = failure or traceback.format_exc()
    lines = [
        (folder / "settings.json").read_text().replace('"', ""),
        *[f"NO VERDICT: {failure}"] * bool(failure),
    ]
    complaints = defaultdict(list)
    for promise, each in sorted(verdict.broken.items() if verdict else []):
        complaints[f"{each[0][:400]} ({len(each)} in all)"].append(f"P{promise}")
    lines += [
        str(verdict and verdict.counts),
        *(f"BROKEN {' '.join(promises)}: {text}" for text, promises in complaints.items()),
    ]
    if not (failure or complaints or options.keep or options.judge):
        shutil.rmtree(folder)
    print(f"== {folder}", *lines, sep="\n   ", flush=True)
    summary = verdict and SimpleNamespace(kept=verdict.kept, broken=verdict.broken, counts=verdict.counts)
    return folder.name.rsplit("-", 1)[0], summary, failure


def side_by_side(count, work, *arguments):
    with ProcessPoolExecutor(count) as pool:
        return list(pool.map(work, *arguments))


def report(results):
    counts, verdicts = Counter(), [(name, verdict) for name, verdict, _ in results if verdict]
    for _, verdict in verdicts:
        for key, count in verdict.counts.items():
            counts[key] = max(counts[key], count) if key.startswith("worst") else counts[key] + count
    for promise in map(
        int, re.findall(r"^\| P(\d+) ", (HERE / "PROMISES.md").read_text(), re.MULTILINE)
    ):
        broken = [name for name, verdict in verdicts if verdict.broken.get(promise)]
        tried = sum(bool(verdict.kept.get(promise) or verdict.broken.get(promise)) for _, verdict in verdicts)
        word = f"kept in {tried} runs" if tried else "not exercised"
        print(
            f"P{promise}:", f"BROKEN in {len(broken)} of {tried} runs: {' '.join(broken)}" if broken else word
        )
    print(f"{len(results)} runs:", dict(counts))
    return (
        1
        if any(verdict.broken for _, verdict in verdicts)
        else 2
        if any(failure for *_, failure in results)
        else 0
    )


parser = argparse.ArgumentParser(prog="python checks/outside", description=__doc__)
parser.add_argument(
    "--seed", type=int, default=random.randrange(10**6), help="of the first run; fresh by default"
)
parser.add_argument(
    "--runs", type=int, help="with one seed after another; by default once through the scenes"
)
parser.add_argument("--scene", nargs="+", choices=SCENES, default=ROTA, help="only these")
parser.add_argument(
    "--set", nargs="+", default=[], metavar="KEY=VALUE", help="in place of what the seed chooses"
)
parser.add_argument(
    "--jobs",
    type=int,
    help="runs side by side; stalls are fair only with about six cores for each",
)
parser.add_argument(
    "--tour", action="store_true", help="once through the main scenes, on all cores or on --jobs of them: about 10 minutes on eight"
)
parser.add_argument("--keep", action="store_true", help="keep the records of good runs too")
parser.add_argument("--judge", nargs="+", type=Path, metavar="FOLDER", help="only judge these records again")
# Shows that the judge can fail: it caught every spoiled record. Off because it tests the judge, and not
# retune. Turn it on after a change to the judge. See journal/promise-check.md.
parser.add_argument(
    "--spoil", type=Path, metavar="FOLDER", help="show that this record of `calm`, `calm_beams`, `salvage` or `successors` fails when it is spoiled"
)
parser.add_argument("--play", nargs=2, help=argparse.SUPPRESS)
options = parser.parse_args()
if options.play:
    play(Path(options.play[0]), json.loads(options.play[1]))
if options.spoil:
    sys.exit(0 if spoil.all_are_caught(record.load(options.spoil)) else 1)
if options.judge:
    sys.exit(report(side_by_side(options.jobs or 1, judge, options.judge)))
seeds = itertools.count(options.seed)
if options.tour:
    if not OLD:
        parser.error("--tour needs RETUNE_OLD, which names the command of c374c22e")
    cores = options.jobs or len(os.sched_getaffinity(0))
    results = side_by_side(cores, run, TOUR, seeds) + side_by_side(max(cores // 4, 1), run, TIMED_TOUR, seeds)
    sys.exit(report(results))
seeds = list(itertools.islice(seeds, options.runs or len(options.scene)))
scenes = [options.scene[seed % len(options.scene)] for seed in seeds]
sys.exit(report(side_by_side(options.jobs or 1, run, scenes, seeds)))
