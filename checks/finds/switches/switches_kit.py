"""A stream that is fed by the clock, nodes with a core each, and a sleeper on every core to rule out the machine."""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from testbed import Call, eventually, require

PROGRAMS = Path(os.environ["RETUNE_PROJECT"]) / "programs"
SLEEPER = """
import time
end = time.monotonic() + 150
while (before := time.monotonic()) < end:
    time.sleep(0.01)
    if (late := time.monotonic() - before) > 0.05:
        print(before, late, flush=True)
"""


def start(bed, nodes, **options):
    """Node k has the k-th core. The controller and the clients have the rest."""
    cores, spawn = sorted(os.sched_getaffinity(0)), bed.spawn
    require(len(cores) > nodes, f"more than {nodes} cores")
    with open(bed.folder / "sleepers", "a") as log:
        for core in cores[: nodes + 1]:
            command = ["taskset", "-c", str(core), sys.executable, "-c", SLEEPER]
            bed.processes[f"sleeper{core}"] = subprocess.Popen(command, stdout=log)
    os.sched_setaffinity(0, cores[nodes:])

    def spawn_pinned(name, command, shim=None):
        pin = ["taskset", "-c", str(cores[int(name[1:])])] if "node" in command else []
        spawn(name, [*pin, *command], shim)

    bed.spawn = spawn_pinned
    return bed.start(nodes, **options)


def overslept(bed, since):
    lines = [line.split() for line in (bed.folder / "sleepers").read_text().splitlines()]
    return max([float(late) for at, late in lines if float(at) > since], default=0)


def samples(tokens, antennas):
    return np.random.default_rng(0).integers(-20, 20, (tokens, antennas, 2), np.int8)


class Watch:
    """Notes when each array of an output arrives."""

    def __init__(self, bed, output, pause=0, **options):
        self.bed, self.arrivals, self.tokens = bed, [], 0

        def read():
            for array in bed.cluster.read(output, **options):
                self.arrivals.append(time.monotonic())
                self.tokens += len(array)
                time.sleep(pause * len(array))

        self.call = Call(read)

    def flows(self):
        require(eventually(lambda: self.arrivals, 20), f"output to flow ({self.call.error})")

    def gap(self, since):
        times = [*self.arrivals, time.monotonic()]
        return max(end - begin for begin, end in zip(times, times[1:], strict=False) if end > since)

    def through(self, what, change, period, watch=3):
        """The stall from the request until `watch` seconds after its answer. A refusal is an answer too."""
        since = time.monotonic()
        call = Call(change or (lambda: None))
        is_answered = call.ends_within(20)
        took = time.monotonic() - since
        time.sleep(watch)
        stall, late = self.gap(since) - period, overslept(self.bed, since)
        outcome = "no answer" if not is_answered else f"error ({call.error})" if call.error else "done"
        plans = [plan["summary"] for plan in self.bed.cluster.status()["run"]["plans"]]
        print(
            f"{what}: stall {stall:.2f} s, sleeper {late:.2f} s; {outcome} after {took:.1f} s; {self.tokens} tokens; {plans}",
            flush=True,
        )
        self.late = late
        return stall
