"""Says where the time of a trial on many machines went. `machine.sh` runs `watch` and `fold`.

spent.py watch PIDS > spent.json      samples this machine until it is ended
spent.py fold LOG > frames.json       keeps one line for each frame that a node's timeline shows it computing
spent.py table RECORDS FROM UNTIL     prints the tables for those seconds of the unpacked records
"""

import json
import re
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

PERIOD = 2
TICKS = 100
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "stolen"]
STEP = re.compile(r"(\S+) +TRACE timeline: (\w+) frame=(\d+)(?: source=(\d+))?")
PHASES = {
    "first": "the first block has come",
    "received": "the last has come",
    "settled": "all are on two disks",
    "Ready": "it has the look-ahead too",
    "Running": "it has a core",
    "Done": "it is computed",
}


def counters(pids: Path) -> dict[str, float]:
    """Seconds of processor time, and bytes, since the machine began."""
    found: dict[str, float] = defaultdict(float)
    ticks = Path("/proc/stat").read_text().split()[1:]
    found.update({state: int(count) / TICKS for state, count in zip(STATES, ticks, strict=False)})
    for line in Path("/proc/diskstats").read_text().splitlines():
        words = line.split()
        if Path("/sys/block", words[2], "device").exists():
            found["MB written"] += int(words[9]) * 512e-6
            found["disk busy"] += int(words[12]) / 1e3
    for file in pids.iterdir():
        role = file.name.rstrip("0123456789")
        with suppress(OSError):
            process = Path("/proc", file.read_text().strip())
            found[role] += (
                sum(map(int, (process / "stat").read_text().rsplit(")")[-1].split()[11:13])) / TICKS
            )
            for task in (process / "task").iterdir():
                ran, waited, _ = map(int, (task / "schedstat").read_text().split())
                name = (task / "comm").read_text().strip().rstrip("0123456789- ")
                found[f"{role}: {name}"] += ran / 1e9
                found[f"{role}: {name}, waiting for a core"] += waited / 1e9
    return found


def watch(pids: Path) -> None:
    model = re.findall(r"(?:model name|model)\s*: (.*)", Path("/proc/cpuinfo").read_text())[:2]
    while True:
        rounded = {name: round(value, 3) for name, value in counters(pids).items()}
        print(json.dumps({"at": time.time(), "processor": " ".join(model), "so far": rounded}), flush=True)
        time.sleep(PERIOD)


def fold(log: Path) -> None:
    frames: dict[int, dict[str, float]] = defaultdict(dict)
    with log.open() as lines:
        for match in filter(None, map(STEP.match, lines)):
            at, step, frame, source = match.groups()
            steps = frames[int(frame)]
            if "Done" in steps:
                continue
            steps[step] = round(datetime.fromisoformat(at).timestamp(), 3)
            if step == "received":
                steps.setdefault("first", steps[step])
                steps["last source"] = int(source)
    for frame, steps in frames.items():
        if "Done" in steps:
            print(json.dumps({"frame": frame, **steps}))


def read(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def quantiles(values: Sequence[float], shares: Sequence[float]) -> str:
    ordered = sorted(values)
    return " | ".join(f"{ordered[int(share * (len(ordered) - 1))]:.2f}" for share in shares)


def rates(folder: Path, since: float, until: float) -> dict[str, float]:
    samples = [it for it in read(folder / "spent.json") if since <= it["at"] <= until]
    if len(samples) < 2:
        return {}
    first, last = samples[0], samples[-1]
    seconds = last["at"] - first["at"]
    return {name: (value - first["so far"].get(name, 0)) / seconds for name, value in last["so far"].items()}


def machines_table(machines: dict[Path, dict[str, float]]) -> Iterator[str]:
    processors = Counter(read(folder / "spent.json")[0]["processor"] for folder in machines)
    yield f"{len(machines)} machines with nodes: {dict(processors)}\n"
    yield "| cores, on a machine | mean | 10% | half | 90% | most |\n|---|--:|--:|--:|--:|--:|"
    for name in sorted({name for it in machines.values() for name in it}):
        values = [it.get(name, 0) for it in machines.values()]
        if sum(values) >= 0.005 * len(values):
            yield f"| {name} | {sum(values) / len(values):.2f} | {quantiles(values, [0.1, 0.5, 0.9, 1])} |"


def frames_table(machines: dict[Path, dict[str, float]], since: float, until: float) -> Iterator[str]:
    """A frame counts as due when the quickest of its neighbours' first blocks, less their spacing, had come."""
    done = [it | {"machine": folder} for folder in machines for it in read(folder / "frames.json")]
    firsts = {it["frame"]: it for it in sorted(done, key=lambda it: -it["Done"]) if "first" in it}
    frames = [firsts[number] for number in sorted(firsts) if since <= firsts[number]["first"] <= until]
    if not frames:
        return
    tenth = len(frames) // 10
    early, late = frames[:tenth], frames[-tenth:]
    spacing = (late[0]["first"] - early[0]["first"]) / (late[0]["frame"] - early[0]["frame"])
    for _ in range(3):
        a, b = (min(part, key=lambda it: it["first"] - spacing * it["frame"]) for part in (early, late))
        spacing = (b["first"] - a["first"]) / (b["frame"] - a["frame"])
    origin = min(it["first"] - spacing * it["frame"] for it in frames)
    for it in frames:
        reached = origin + spacing * it["frame"]
        it["due"], it["took"] = reached, {}
        for phase in PHASES:
            it["took"][phase] = max(0, it.get(phase, 0) - reached)
            reached += it["took"][phase]
            it[phase] = reached - it["due"]
    yield f"\n{len(frames)} frames, of which {len(done) / len({it['frame'] for it in done}) - 1:.1%} were computed again.\n"
    yield "| seconds from due until | half | 90% | 99% | last | this step, in the last 1% |\n|---|--:|--:|--:|--:|--:|"
    slowest = sorted(frames, key=lambda it: -it["Done"])[: len(frames) // 100 + 1]
    for phase, meaning in PHASES.items():
        step = sum(it["took"][phase] for it in slowest) / len(slowest)
        yield f"| {meaning} | {quantiles([it[phase] for it in frames], [0.5, 0.9, 0.99, 1])} | {step:.2f} |"
    workers = Counter(it["machine"] for it in slowest).most_common(6)
    named = (f"{it.name} ({count}; {machines[it]['stolen']:.1f} cores stolen)" for it, count in workers)
    yield f"\nThe last 1% are {len(slowest)} frames. Their workers: {', '.join(named)}."
    sources = Counter(it["last source"] for it in slowest).most_common(6)
    yield f"The slices of their last blocks: {', '.join(f'{it} ({count})' for it, count in sources)}."


def moves_table(machines: dict[Path, dict[str, float]], since: float, until: float) -> Iterator[str]:
    """Each supplier notes the slices that it takes over."""
    turns = sorted(
        (entry["at"], entry["event"]["adopted"]["source"], folder)
        for folder in machines
        for file in folder.glob("source*.jsonl")
        for entry in map(json.loads, (line for line in file.read_text().splitlines() if '"adopted"' in line))
    )
    senders: dict[int, Path] = {}
    rows = []
    for at, source, folder in turns:
        if since <= at <= until and senders.get(source, folder) != folder:
            ends = (f"{it.name} | {machines[it].get('stolen', 0):.1f}" for it in (senders[source], folder))
            rows.append(f"| {at:.1f} | {source} | {' | '.join(ends)} |")
        senders[source] = folder
    if rows:
        yield f"\n{len(rows)} slices moved.\n"
        yield "| second | slice | from | cores stolen | to | cores stolen |\n|--:|--:|---|--:|---|--:|"
        yield from rows


def table(records: Path, since: float, until: float) -> None:
    start = int(next(records.rglob("start")).read_text())
    every = {it.parent: rates(it.parent, start + since, start + until) for it in records.rglob("spent.json")}
    machines = {folder: it for folder, it in every.items() if "node" in it}
    print(*machines_table(machines), *frames_table(machines, start + since, start + until), sep="\n")
    print(*moves_table(every, since, until), sep="\n")
    for role in ("controller", "consumer"):
        print(f"The busiest {role} took {max(it.get(role, 0) for it in every.values()):.2f} cores.")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["watch", pids]:
            watch(Path(pids))
        case ["fold", log]:
            fold(Path(log))
        case ["table", records, since, until]:
            table(Path(records), float(since), float(until))
        case _:
            sys.exit(__doc__)
