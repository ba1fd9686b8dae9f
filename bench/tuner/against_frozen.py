"""Times the tuner against the best frozen plan that a search on real processes finds, for any programs.

Each program runs flat out, on equal nodes and then with a third of them slowed. It needs the right to make control groups.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from bisect import bisect_right
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from runs import ROOT, lines, toml

SLOWED_SPEED = 0.3
# The tuner has this long, and is then measured for as long as each finalist is.
SECONDS_TO_TUNE = 30
SECONDS_MEASURED = 8
FINALISTS = 3
# The start of each plan's turn does not count, since its pipeline is still filling.
SECONDS_TO_FILL = 0.7

Plan = Path


class Record:
    """What one run's clients saw."""

    def __init__(self, trial: Path) -> None:
        self.trial = trial
        self.statuses = [(it["at"], it["status"]["run"]) for it in lines(trial / "statuses.ndjson")]
        self.events = [(it["at"], it["event"]) for it in lines(trial / "conductor.jsonl")]
        self.outputs = [self.progress(path) for path in trial.glob("consumer*.jsonl")]

    def progress(self, path: Path) -> list[tuple[float, float]]:
        """When each delivery came, and the bytes of input that had been computed by then."""
        arrivals = [it for it in lines(path) if "received" in it["event"]]
        tokens = [(it["at"], it["event"]["received"]["tokens"]["end"]) for it in arrivals]
        at, run = next(it for it in reversed(self.statuses) if it[1]["held_bytes"])
        computed = (
            run["ingested"] * run["held_bytes"] / (run["ingested"] - run["floor"]) - run["backlog_bytes"]
        )
        delivered = tokens[: bisect_right(tokens, (at, 0))]
        return [(at, count * computed / delivered[-1][1]) for at, count in tokens] if delivered else []

    def rate(self, start: float, end: float) -> float:
        """Bytes of input a second, for the slowest output."""

        def reached(points: list[tuple[float, float]], at: float) -> float:
            place = bisect_right(points, (at, 0))
            if not 0 < place < len(points):
                return points[-1][1] if place else 0
            (before, low), (after, high) = points[place - 1 : place + 1]
            return low + (high - low) * (at - before) / (after - before)

        return min(reached(it, end) - reached(it, start) for it in self.outputs) / (end - start)

    def steps(self, step: str) -> dict[int, float]:
        """When each requested switch reached this step."""
        found = [(at, event["switch"]) for at, event in self.events if "switch" in event]
        return {it["number"]: at for at, it in found if it["step"] == step}

    def switches(self, end: float) -> int:
        return sum("epoch" in event and at < end for at, event in self.events)


@dataclass
class Case:
    """One program on one set of nodes."""

    options: argparse.Namespace
    program: Path
    slowed: int

    @property
    def folder(self) -> Path:
        return self.options.folder / f"{self.program.stem}-{'slowed' if self.slowed else 'equal'}"

    def run(self, name: str, seconds: float, is_checked: bool = False, **changes: Any) -> Record:
        """A run that has been made before is read, and not made again."""
        options, folder = self.options, self.folder / name
        trial = folder / "records/trial0"
        if (folder / "done").exists():
            return Record(trial)
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)
        slow = [f"node{number}" for number in range(self.slowed)]
        cluster = {
            "nodes": options.nodes,
            "core_share": options.core_share,
            "pinned": False,
            "in_memory": True,
        }
        settings = {
            "program": str(self.program),
            "cluster": cluster | changes.pop("cluster", {}),
            "load": {"rate": "flat-out", "warm_up": 0, "hold": seconds},
            "slowdown": [{"on": slow, "shape": "constant", "speed": SLOWED_SPEED}] if slow else [],
        }
        scenario = folder / "scenario.toml"
        scenario.write_text("".join(f"{key} = {toml(it)}\n" for key, it in (settings | changes).items()))
        with (folder / "report.txt").open("w") as report:
            words = [options.retune, "bench", scenario, "--timeline", "--records", folder / "records"]
            bench = subprocess.Popen(words, stdout=report, stderr=report)
            while bench.poll() is None and (is_checked or not (trial / "why.json").exists()):
                time.sleep(0.2)
            if bench.poll() is None:
                time.sleep(0.2)
                bench.send_signal(signal.SIGINT)
            bench.wait()
        # A stall is no reason to drop a run, since the switch to the frozen plan stops the world.
        is_exact = re.search(r"^promise 2 +kept", (folder / "report.txt").read_text(), re.MULTILINE)
        if (is_checked and not is_exact) or not (trial / "why.json").exists():
            raise RuntimeError(f"a run failed: see {folder / 'report.txt'}")
        (folder / "done").touch()
        return Record(trial)

    def variants(self, *near: Plan) -> list[Plan]:
        speeds = [SLOWED_SPEED] * self.slowed + [1] * (self.options.nodes - self.slowed)
        words = [
            self.options.variants,
            self.program,
            self.folder / "plans",
            ",".join(map(str, speeds)),
            *near,
        ]
        listing = subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
        return [Path(line) for line in dict.fromkeys(listing.splitlines())]

    def in_turn(self, name: str, plans: list[Plan], seconds: float) -> dict[Plan, float]:
        """The rate of each. One that is refused, or whose switch takes most of its time, is left out."""
        first, hold = 2, 2 + seconds * len(plans)
        names = [str(plan) for plan in plans]
        switches = {"count": len(plans), "first": first, "every": seconds, "plans": names}
        record = self.run(name, hold, cluster={"tuner": False}, switches=switches | {"stop_the_world": True})
        asked = record.steps("prepare")
        turns = {
            n: (at + SECONDS_TO_FILL, asked.get(n + 1, hold)) for n, at in record.steps("retire").items()
        }
        return {
            plans[n - 1]: record.rate(*turn) for n, turn in turns.items() if turn[1] - turn[0] > seconds / 3
        }

    def survey(self, name: str, plans: list[Plan]) -> dict[Plan, float]:
        rates = self.in_turn(f"{name}0", plans, self.options.plan_seconds)
        # A plan that crawls leaves its backlog to those after it, so each that did poorly gets a run of its own.
        poor = [plan for plan in plans if rates.get(plan, 0) <= max(rates.values(), default=0) / 2]
        return rates | {plan: self.alone(plan) for plan in poor}

    def alone(self, plan: Plan) -> float:
        seconds = self.options.plan_seconds
        record = self.run(f"alone-{plan.stem}", 2 * seconds, cluster={"tuner": False, "plan": str(plan)})
        return record.rate(seconds / 2, 2 * seconds)

    def best_frozen(self) -> tuple[Plan, float, int]:
        """With its rate, and how many plans ran. The leaders run again, since the best of many short runs is lucky."""
        kept = self.folder / "best.json"
        if not kept.exists():
            rates = self.survey("structures", self.variants())
            near = self.variants(max(rates, key=rates.__getitem__))
            rates |= self.survey("neighbours", [plan for plan in near if plan not in rates])
            leaders = sorted(rates, key=rates.__getitem__)[-FINALISTS:]
            final = self.in_turn("final", leaders, SECONDS_MEASURED + 1)
            final = {plan: final.get(plan, rates[plan]) for plan in leaders}
            best = max(final, key=final.__getitem__)
            for plan in sorted(rates, key=rates.__getitem__, reverse=True):
                print(f"  {rates[plan] / 1e6:6.1f} MB/s  {plan.name}  {summary(plan)}", file=sys.stderr)
            kept.write_text(json.dumps([str(best), final[best], len(rates)]))
        best, rate, count = json.loads(kept.read_text())
        return Path(best), rate, count

    def row(self) -> tuple[float, str]:
        """The tuner's part of the best rate, and a row of the table."""
        plan, searched, count = self.best_frozen()
        end = SECONDS_TO_TUNE + SECONDS_MEASURED
        # The frozen plan runs again straight after the tuner's, so that both meet the machine in the same mood.
        switches = {"count": 1, "first": end, "every": 1, "plans": [str(plan)], "stop_the_world": True}
        hold = end + SECONDS_MEASURED + 2
        record = self.run(self.options.label, hold, is_checked=not self.options.unchecked, switches=switches)
        rate, start = record.rate(SECONDS_TO_TUNE, end), record.steps("retire").get(1, hold) + SECONDS_TO_FILL
        again = record.rate(start, hold) if hold - start > SECONDS_MEASURED / 2 else 0
        # A slow switch or other work can spoil either run, which must not flatter the tuner.
        best = max(again, searched)
        told = next(run for at, run in record.statuses if at >= SECONDS_TO_TUNE)
        is_known = told["capacity"] and told.get("evidence") != "unknown"
        forecast = f"{told['capacity'] / rate - 1:+.0%}" if is_known else "not known"
        cells = [self.program.stem, "a third slowed" if self.slowed else "equal", count]
        cells += [f"{it / 1e6:.0f}" for it in (searched, again, rate)]
        cells += [f"{rate / best:.0%}", record.switches(end), forecast]
        print(f"  best: {summary(plan)}\n  tuned: {told['plans'][-1]['summary']}", file=sys.stderr)
        return rate / best, "| " + " | ".join(map(str, cells)) + " |"


def summary(plan: Plan) -> str:
    return plan.read_text().splitlines()[0].removeprefix("# ")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, metavar="PROGRAM")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--core-share", type=float, default=0.5, help="of a core, for each node")
    parser.add_argument("--plan-seconds", type=float, default=3, help="for each plan of the search")
    parser.add_argument("--only", choices=("equal", "slowed"))
    parser.add_argument("--folder", type=Path, help="for the records; runs that are there are not repeated")
    parser.add_argument("--label", default="tuned", help="names the tuner's run; a new one repeats only that")
    parser.add_argument("--unchecked", action="store_true", help="do not check the tuner's outputs")
    parser.add_argument("--retune", type=Path, help="a built program, with its examples beside it")
    options = parser.parse_args()
    if not options.retune:
        build = ["cargo", "build", "--release", "--workspace", "--bins", "--example", "plan_variants"]
        subprocess.run(build, cwd=ROOT, check=True)
    options.retune = (options.retune or ROOT / "target/release/retune").resolve()
    options.variants = options.retune.parent / "examples/plan_variants"
    options.folder = (options.folder or Path(tempfile.mkdtemp(prefix="retune-tuner-"))).resolve()

    print(
        "| program | nodes | plans | best, MB/s | again | tuner | its part | switches | error of `capacity` |"
    )
    print("|---|---|--:|--:|--:|--:|--:|--:|--:|", flush=True)
    counts = {"equal": 0, "slowed": max(1, options.nodes // 3)}
    parts = []
    for program in options.programs:
        for slowed in [counts[options.only]] if options.only else counts.values():
            try:
                part, row = Case(options, program.resolve(), slowed).row()
            except (RuntimeError, ValueError, subprocess.CalledProcessError) as error:
                part, row = 0, f"| {program.stem} | {slowed} slowed | not measured: {error} |"
            parts.append(part)
            print(row, flush=True)
    reached = sum(part >= 0.9 for part in parts)
    print(f"\n{reached} of {len(parts)} reached 90%; the least was {min(parts):.0%}. See {options.folder}.")
    return int(min(parts) < 0.75)


if __name__ == "__main__":
    sys.exit(main())
