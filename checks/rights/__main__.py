"""Keeps a small cluster under one attacker, shape after shape, and prints a line of measurements for each."""

import argparse
import itertools
import json
import resource
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from victim import Victim, measure

# isort: split
from shapes import SHAPES

RIGHTS = ["watch", "read", "feed", "control"]


def rounds(group, names):
    def chosen(right):
        return [it for it in SHAPES[right] if not names or it.__name__ in names]

    if group == "calm":
        return [[]]
    if group == "all":
        # Each right is at another place in its list, so the mixtures differ.
        lists = {right: chosen(right) for right in RIGHTS}
        return [
            [(right, shapes[(step + 5 * index) % len(shapes)]) for index, (right, shapes) in enumerate(lists.items())]
            for step in range(len(lists["feed"]))
        ]
    return [[("feed" if group == "gateway" else group, it)] for it in chosen(group)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("group", choices=[*RIGHTS, "all", "none", "gateway", "calm"])
    parser.add_argument("shapes", nargs="*", help="only these")
    parser.add_argument("--seconds", type=float, default=30, help="for each shape")
    parser.add_argument("--minutes", type=float, default=0, help="go round the shapes for at least this long")
    parser.add_argument("--warm", type=float, default=45, help="seconds in which a backlog builds up first")
    parser.add_argument("--lanes", type=int, default=4, help="of the spare input, each of which can have a source")
    parser.add_argument("--memory", default="128MiB", help="of each node")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder, todo = Path(tempfile.mkdtemp(prefix="rights-")), rounds(options.group, options.shapes)
    victim = Victim(folder, options.group in ["none", "gateway"], options.lanes)
    try:
        victim.start(options.memory)
        print(json.dumps(measure(victim, [], options.warm)), flush=True)
        end = time.monotonic() + 60 * options.minutes
        for count, attacks in enumerate(itertools.cycle(todo)):
            if time.monotonic() >= end and (options.minutes or count == len(todo)):
                break
            print(json.dumps(measure(victim, attacks, options.seconds)), flush=True)
        print(json.dumps(measure(victim, [], 10)), flush=True)
    except BaseException:
        print(f"the logs are in {folder}; crashed: {victim.bed.crashed()}", file=sys.stderr)
        raise
    finally:
        victim.bed.close()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
