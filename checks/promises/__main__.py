"""Checks retune's promises from outside: records what clients send and get under faults, and judges that."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

import jobs
import judge
import spoil
from machine import Machine
from trial import Trial


def parse():
    parser = argparse.ArgumentParser(prog="python checks/promises", description=__doc__)
    add = parser.add_argument
    add("--seed", type=int, default=random.randrange(10**6), help="fresh by default")
    add("--duration", type=float, default=180, help="seconds of input by the clock, shared among the jobs")
    add("--jobs", nargs="+", choices=jobs.JOBS, help="by default all but large, or search in a soak")
    add("--faults", default="", metavar="REGEX", help="only those of faults.py whose names match, or `none`")
    add("--rate", type=float, default=16, help="MB/s of input")
    # Finds leaks, which short runs cannot: nodes stayed flat in three soaks of an hour. Off because it takes
    # that long. Turn it on after a change to what nodes keep. See journal/promise-check.md.
    add("--soak", type=float, metavar="SECONDS", help="one long run with drift, judged also for leaks")
    add("--cluster", type=Path, metavar="FILE", help="use this idle cluster, and harm only our own clients")
    add("--dealing", default="queue", metavar="HOW", help="as for `retune submit`")
    # Checks the embedded store, and needs no etcd. There is no gain to measure. Off because no rival can then
    # take over. Turn it on for a second run, or where etcd is missing. See journal/promise-check.md.
    add("--no-etcd", action="store_true", help="one controller with its embedded store")
    add("--retune", type=Path, metavar="FILE", help="the command, if not that of the Python package")
    add("--records", type=Path, metavar="FOLDER", help="a new folder for the records")
    add("--judge", type=Path, metavar="FOLDER", help="only judge the records of an earlier check")
    # Shows that the judge can fail: it caught each of nine spoiled records. Off because it tests the judge,
    # and not retune. Turn it on after a change to the judge. See journal/promise-check.md.
    add("--spoil", action="store_true", help="then spoil the first record, to show that the judge notices")
    options = parser.parse_args()
    options.command = (
        [options.retune.absolute()] if options.retune else [sys.executable, "-P", "-m", "retune"]
    )
    options.jobs = options.jobs or (["search"] if options.soak else [j for j in jobs.JOBS if j != "large"])
    return options


def become_private():
    """As root, starts again with its own network and mounts, so that partitions and power cuts harm nobody else."""
    if os.environ.get("PROMISES_PRIVATE"):
        return True
    if not all(map(shutil.which, ["unshare", "ip", "nft", "mkfs.ext4"])) or not os.access(
        "/dev/loop-control", os.W_OK
    ):
        return False
    if subprocess.run(["unshare", "-nm", "true"], capture_output=True, check=False).returncode:
        return False
    os.execvpe(
        "unshare", ["unshare", "-nm", sys.executable, *sys.argv], os.environ | {"PROMISES_PRIVATE": "1"}
    )


def record(options):
    privileged = not options.cluster and become_private()
    folder = (options.records or Path(tempfile.mkdtemp(prefix="promises-"))).absolute()
    folder.mkdir(parents=True, exist_ok=True)
    print(f"seed {options.seed}, records in {folder}", flush=True)
    etcd = not options.no_etcd and bool(shutil.which("etcd"))
    machine = None if options.cluster else Machine(options.command, folder, privileged, etcd)
    deck = []
    try:
        for number, name in enumerate(options.jobs):
            trial = Trial(options, name, folder / f"{number}-{name}", machine, deck)
            trial.run((options.soak or options.duration) / len(options.jobs))
    finally:
        if machine:
            machine.close()
    return folder


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options = parse()
    folder = options.judge or record(options)
    records = [judge.Record(path.parent) for path in sorted(folder.glob("*/setup.json"))]
    kept = judge.report(records) and len(records) >= (1 if options.judge else len(options.jobs))
    return 0 if (not options.spoil or spoil.all_are_caught(records[0])) and kept else 1


sys.exit(main())
