"""Prints each of the tuner's targets beside what it measures: `python3 bench/tuner [ROW]...`. It needs root, FUSE, iptables and Python 3.11."""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from rows import ROWS
from runs import ROOT, Lab, Run, together


def main():
    parser = argparse.ArgumentParser(prog="bench/tuner", description=__doc__)
    parser.add_argument("rows", nargs="*", metavar="ROW", help=f"of {', '.join(ROWS)} [default: all]")
    parser.add_argument("--scale", type=int, default=1, choices=(1, 2, 4, 8), help="hold nodes to 1/SCALE of a core")
    parser.add_argument("--channels", type=int, default=1024, help="at scale 1; 256 suits a processor without AVX-512")
    parser.add_argument("--lanes", type=int, default=1, help="runs side by side; each wants 16 cores, or 5 at scale 4")
    parser.add_argument("--seeds", type=int, default=3, help="runs of each case")
    parser.add_argument("--noise-seconds", type=int, default=600, help="for each program under noise")
    parser.add_argument("--plan-seconds", type=int, default=5, help="for each plan of an offline search")
    parser.add_argument("--folder", type=Path, help="for the records; runs that are already there are not repeated")
    parser.add_argument("--retune", type=Path, help="a built program, with its examples beside it")
    options = parser.parse_args()
    if unknown := set(options.rows) - set(ROWS):
        parser.error(f"there is no row {', '.join(unknown)}")
    if not options.retune:
        examples = ["--example", "many_plans", "--example", "frozen_plans"]
        subprocess.run(["cargo", "build", "--release", "--workspace", "--bins", *examples], cwd=ROOT, check=True)
    retune = (options.retune or ROOT / "target/release/retune").resolve()
    folder = (options.folder or Path(tempfile.mkdtemp(prefix="retune-tuner-"))).resolve()
    lab = Lab(retune, folder, options)

    def measure(row):
        try:
            lines = ROWS[row](lab)
        except Exception as error:  # One row's trouble must not cost the others' hours.
            lines = [(False, "a run", f"nothing, because of {error!r}")]
        for is_met, target, measured in lines:
            print(f"{'met ' if is_met else 'MISS'} {row}: target {target}; measured {measured}", flush=True)
        return all(is_met for is_met, *_ in lines)

    verdicts = together(measure, options.rows or ROWS)
    runs = [Run(report.parent) for report in sorted(folder.glob("*/report.json"))]
    broken = [f"{run.folder.name} {run.broken()}" for run in runs if run.broken()]
    print(f"{len(runs)} runs at scale {options.scale} in {folder}; promises broken: {', '.join(broken) or 'none'}")
    return 0 if all(verdicts) and not broken else 1


sys.exit(main())
