"""Times each feature through each interface, on a small and a large input, beside its baseline.

    pip install . && python bench/features [--rounds N] [WORD ...]

It prints the table of docs/performance.md. With words, it times only the rows that contain one of them, and their baselines.
It counts processor seconds, so it needs only two cores, and about 6 GB of memory. The environment variable RETUNE names
the command, if that is not the installed one. Each run compares some of its output with what it should be, but
SPEAD out only counts the bytes that arrive.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import live
import offline
from measure import Case, Cost, best, worst


def chosen(cases: list[Case], words: list[str]) -> list[Case]:
    """Each baseline comes before the cases that use it."""
    wanted = [it for it in cases if not words or any(word in f"{it.interface} {it.name}" for word in words)]
    return list(dict.fromkeys(each for it in wanted for each in (it.baseline, it) if each))


def row(case: Case, costs: dict[Case, list[Cost]]) -> str:
    cost = best(costs[case])
    cells = [
        case.interface,
        case.name,
        f"{cost.small:.2g}",
        f"{cost.figure:.2f} to {worst(costs[case]).figure:.2f}",
    ]
    if case.baseline:
        base = best(costs[case.baseline]).figure
        cells += [f"{case.baseline.name}, {base:.2f}", f"{cost.figure / base:.1f}"]
    else:
        cells += ["", ""]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, live.Bed(Path(name)) as bed:
        listed = offline.cases(Path(name)) + live.cases(bed)
        costs: dict[Case, list[Cost]] = {it: [] for it in chosen(listed, arguments.words)}
        for _ in range(arguments.rounds):
            for case, found in costs.items():
                found.append(case.measure())
                print(f"{case.interface}, {case.name}: {found[-1].figure:.2f}", file=sys.stderr)
    print("| interface | feature | small | large | baseline | ratio |\n|---|---|--:|--:|---|--:|")
    print(*(row(it, costs) for it in listed if it in costs), sep="\n")


if __name__ == "__main__":
    main()
