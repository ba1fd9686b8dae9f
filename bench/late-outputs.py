#!/usr/bin/env python3
"""Says where the slowest outputs of a trial lost their time.

    RETUNE_LOG=info,timeline=trace retune bench scenarios/main.toml --in-memory --rate 1GB/s --records DIR
    bench/late-outputs.py DIR/trial0 [--stories 3]

Output is in order, so most late outputs only wait for an earlier one. Each is therefore charged to the frame that held
it up, and that frame's time is divided along the path by which it was finished first. The trial must have a constant
rate, one machine, and a plan that deals frames to their holders.
"""

import argparse
import bisect
import json
import re
import statistics
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from itertools import accumulate, pairwise
from pathlib import Path

STEPS = {
    "source": "from when the frame fell due until it was offered, with the start of the next one",
    "grant": "until the last block was granted",
    "link": "until it was received",
    "disk": "until it was synced",
    "copy": "until the second copy was synced too",
    "standby": "until the node that finished the task took it on",
    "fetch": "until that node had all that the task needs",
    "queue": "until the task started",
    "compute": "until it was done",
    "deliver": "until a consumer had the output",
}
BLOCK_STEPS = ("offered", "granted", "received", "synced", "settled")
LOG_LINE = re.compile(r"(\S+) +TRACE timeline: (\w+)(.*)")
FIELD = re.compile(r"(\w+)=(\S+)")


@dataclass
class Line:
    at: float
    who: str
    step: str
    fields: dict


class Trial:
    """The record and the logs of one trial, by frame. Times are seconds on the trial's clock."""

    def __init__(self, folder):
        load = tomllib.loads((folder / "scenario.toml").read_text())["load"]
        self.window = (load["warm_up"], load["warm_up"] + load["hold"])
        self.events = defaultdict(list)
        for path in folder.glob("*.jsonl"):
            for entry in map(json.loads, path.read_text().splitlines()):
                ((kind, fields),) = entry["event"].items()
                self.events[kind].append(fields | {"at": entry["at"]})
        frame_tokens = min(it["upto"] for it in self.events["sent"])
        # No source is ever early.
        self.period = min(it["at"] * frame_tokens / it["upto"] for it in self.events["sent"])
        self.lines = defaultdict(list)
        for path in folder.rglob("*.log"):
            self.read_log(path, self.events["began"][0]["unix_time"])
        if not self.lines:
            raise SystemExit("the logs have no timeline; run the trial with RETUNE_LOG=info,timeline=trace")
        for lines in self.lines.values():
            lines.sort(key=lambda line: line.at)

    def read_log(self, path, began):
        for time, step, rest in LOG_LINE.findall(path.read_text()):
            fields = dict(FIELD.findall(rest))
            if "frame" in fields:
                at = datetime.fromisoformat(time).timestamp() - began
                self.lines[int(fields.pop("frame"))].append(Line(at, path.stem, step, fields))

    def due(self, frame):
        return (frame + 1) * self.period

    def done(self, frame):
        """The line with which the frame's task was first done."""
        return next((line for line in self.lines[frame] if line.step == "Done"), None)

    def arrivals(self):
        """For each output of the first consumer, the last frame that it covers and when it came."""
        received = [it for it in self.events["received"] if it["consumer"] == 0]
        outputs = max(it["tokens"]["end"] for it in received)
        frames_each = max(1, sum(it["source"] == 0 for it in self.events["sent"]) // outputs)
        for it in received:
            for token in range(it["tokens"]["start"], it["tokens"]["end"]):
                yield (token + 1) * frames_each - 1, it["at"]

    def path(self, frame, arrival):
        """The seconds that the frame spent in each of STEPS."""
        done = self.done(frame)
        own = [line for line in self.lines[frame] if line.who == done.who and line.at <= done.at]

        def last(step, lines=own):
            return max((line.at for line in lines if line.step == step), default=0)

        ahead = [line for line in self.lines[frame + 1] if line.who == done.who and line.at <= last("Ready")]
        marks = [last(step, own + ahead) for step in BLOCK_STEPS] + [last(it) for it in ("Waiting", "Ready", "Running")]
        marks = accumulate([self.due(frame), *marks, done.at, arrival], max)
        return dict(zip(STEPS, (end - start for start, end in pairwise(marks))))

    def trouble(self, who, start, end):
        """What was done to a node between these times."""
        speeds = [it for it in self.events["slowed"] if it["who"] == who and it["at"] < end]
        speeds = speeds[max(0, bisect.bisect(speeds, start, key=lambda it: it["at"]) - 1) :]
        words = [f"at {speeds[0]['speed']} to {speeds[-1]['speed']}"] if any(it["speed"] < 0.9 for it in speeds) else []
        for it in self.events["paused"]:
            if it["who"] == who and it["seconds"] > 0.05 and it["at"] < end and it["at"] + it["seconds"] > start:
                words.append(f"paused {it['seconds']:.2f} s at {it['at'] - start:+.2f}")
        return f"{who} ({', '.join(words)})" if words else who

    def story(self, frame):
        """Prints the frame's lines, with those of all its blocks folded into one for each step and node."""
        spans = defaultdict(list)
        for line in self.lines[frame]:
            key = (line.who, line.step) if line.step in BLOCK_STEPS else (line.who, line.step, line.at)
            spans[key].append(line)
        for first, *rest in spans.values():
            shown = {name: value[:24] for name, value in first.fields.items() if name in ("holders", "finish", "left")}
            more = f"{1 + len(rest)} blocks, until {rest[-1].at - self.due(frame):+.3f}" if rest else shown or ""
            print(f"    {first.at - self.due(frame):+.3f} {first.who} {first.step} {more}")


def row(label, path, note=""):
    print(f"{label:>22}", *(f"{1000 * path[step]:7.0f}" for step in STEPS), "", note)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="steps:\n" + "\n".join(f"  {name:8} {meaning}" for name, meaning in STEPS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("trial", type=Path)
    parser.add_argument("--slowest", type=float, default=1, metavar="PERCENT")
    parser.add_argument("--stories", type=int, default=0, help="print every step of so many of the worst frames")
    parser.add_argument("--frame", type=int, action="append", default=[], help="print every step of this frame")
    options = parser.parse_args()
    trial = Trial(options.trial)

    finished = [frame for frame in sorted(trial.lines) if trial.done(frame)]
    culprits = dict(zip(finished, accumulate(finished, lambda a, b: max(a, b, key=lambda it: trial.done(it).at))))
    outputs = [
        (at - trial.due(frame), culprits[frame], at)
        for frame, at in trial.arrivals()
        if frame in culprits and trial.window[0] <= trial.due(frame) < trial.window[1]
    ]
    outputs.sort(reverse=True)
    delays = {name: outputs[int(len(outputs) * part)][0] for name, part in (("median", 0.5), ("p99", 0.01), ("max", 0))}
    print(f"{len(outputs)} outputs. From the end of their frames:", *(f"{it} {delays[it]:.2f} s" for it in delays))

    print(f"{'ms':>22}", *(f"{step:>7}" for step in STEPS))
    paths = [trial.path(frame, at) for _, frame, at in outputs]
    row("median of all", {step: statistics.median(path[step] for path in paths) for step in STEPS})
    slowest = outputs[: max(1, int(len(outputs) * options.slowest / 100))]
    row("mean of the slowest", {step: statistics.mean(it[step] for it in paths[: len(slowest)]) for step in STEPS})
    arrivals = defaultdict(list)
    for _, frame, at in slowest:
        arrivals[frame].append(at)
    for rank, (frame, times) in enumerate(arrivals.items()):
        done = trial.done(frame)
        nodes = [done.who, *sorted({it.who for it in trial.lines[frame] if it.who.startswith("node")} - {done.who})]
        troubles = "; ".join(trial.trouble(who, trial.due(frame), done.at) for who in nodes)
        row(f"{frame} at {trial.due(frame):.1f} s, {len(times)} late", trial.path(frame, min(times)), troubles)
        if rank < options.stories:
            trial.story(frame)
    for frame in options.frame:
        print(f"frame {frame}:")
        trial.story(frame)


if __name__ == "__main__":
    main()
