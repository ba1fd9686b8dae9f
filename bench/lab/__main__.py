"""Runs the telescope's exchange among twelve machines with slow links, on this one. It needs root.

    python3 bench/lab target/release/retune OLDER/retune --cases full slow-links --repeats 3

Each machine has a node and a source of three antennas. A block has the telescope's size, and a frame takes a link as
long as the telescope's does. The program has four beams and the data is in memory, so links are the only limit.
The builds take turns, and every output is checked.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from network import Network
from quota import Quota

MACHINES = 12
LINK_MB = 18
SLOW_SHARE = 0.4
WEAK_CORES = 0.05
BLOCK_BYTES = 384 << 10
HOLD = 12
SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"


@dataclass(frozen=True)
class Case:
    megabytes: int
    warm_up: int = 6
    slow_links: int = 0
    """So many machines receive at `SLOW_SHARE` of the others' rate."""
    slowed_nodes: int = 0
    """So many nodes run for a tenth of the time, from the end of the warm-up."""
    weak_machines: int = 0
    """On so many, the node and the source share `WEAK_CORES`, from the middle of the warm-up."""
    late_source: float = 0
    """One source stops for so many seconds, in the middle of the warm-up."""
    idle_suppliers: int = 0
    """If there are any, every machine has a supplier, and so many have no slice."""
    cut_link: bool = False
    """One machine's link is cut to a fifth, two seconds after the warm-up."""
    pauses: tuple[tuple[float, tuple[int, ...]], ...] = ()
    """When which nodes stop for 3 s."""


CASES = {
    "light": Case(100),
    "full": Case(210),
    "slow-links": Case(160, warm_up=10, slow_links=3),
    "slowed-node": Case(170, slowed_nodes=1),
    "weak-machines": Case(140, warm_up=10, weak_machines=2),
    "late-source": Case(140, late_source=3),
    "cut-link": Case(100, idle_suppliers=2, cut_link=True),
    "one-paused": Case(100, pauses=((8, (3,)), (13, (7,)))),
    "two-paused": Case(100, pauses=((8, (3, 4)), (13, (7, 8)))),
    "overload": Case(280),
    "twice": Case(480),
}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Trial:
    def __init__(self, stack: ExitStack, retune: str, case: Case, seed: int, records: Path) -> None:
        self.stack, self.retune, self.case, self.records = stack, retune, case, records
        self.data = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        shares = [SLOW_SHARE if machine < case.slow_links else 1 for machine in range(MACHINES + 1)]
        self.network = Network(stack, records, [(LINK_MB, LINK_MB * share) for share in shares])
        self.quotas = [Quota(stack, str(machine)) for machine in range(case.weak_machines)]
        slowdown = (
            f'{{ nodes = {case.slowed_nodes}, shape = "constant", speed = 0.1, from = {case.warm_up} }}'
        )
        scenario, slices = records / "scenario.toml", MACHINES - case.idle_suppliers
        scenario.write_text(f"""
            extends = "{SCENARIOS}/main-sky.toml"
            define = {{ antennas = {3 * slices}, beams = 4 }}
            cluster = {{ nodes = {MACHINES}, tuner = false, suppliers = {MACHINES if case.idle_suppliers else 0} }}
            load = {{ rate = "{case.megabytes}MB/s", warm_up = {case.warm_up}, hold = {HOLD} }}
            sources = [{{ count = {slices} }}]
            consumers = [{{}}]
            pauses = false
            slowdown = [{slowdown if case.slowed_nodes else ""}]
        """)
        self.bench = ["bench", str(scenario), "--seed", str(seed), "--records", str(records)]

    def start(self, name: str, machine: int, *words: str) -> subprocess.Popen[bytes]:
        command = [*self.network.on(machine), self.retune, "-c", f"{self.data}/cluster.toml", *words]
        with (self.records / f"{name}.log").open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        if machine < len(self.quotas):
            self.quotas[machine].add(process.pid)
        return process

    def start_cluster(self) -> list[subprocess.Popen[bytes]]:
        """The controller is on one more machine, with the reader. Returns the nodes."""
        init = ["init", "--dir", str(self.data), "--controllers", f"{self.network.address(MACHINES)}:7400"]
        subprocess.run([self.retune, *init], check=True, capture_output=True)
        store = ["--dir", f"{self.data}/control", "--mirror", f"{self.data}/mirror"]
        self.start("controller", MACHINES, "controller", "--listen", "0.0.0.0:7400", *store)
        nodes = []
        for machine in range(MACHINES):
            flags = f"""--name node{machine} --dir {self.data}/node{machine} --host m{machine} --cores 1 --memory 1GB
                --disk 1GB --listen 0.0.0.0:7401 --advertise {self.network.address(machine)}:7401"""
            nodes.append(self.start(f"node{machine}", machine, "node", *flags.split()))
        for _ in range(300):
            self.start("status", MACHINES, "status", "--json").wait()
            if (self.records / "status.log").read_text().count('"up"') >= MACHINES:
                return nodes
            time.sleep(0.2)
        raise SystemExit("the nodes have not all joined; --records keeps their logs")

    def run(self) -> dict[str, Any]:
        nodes = self.start_cluster()
        if self.start("submitter", MACHINES, *self.bench, "--role", "submitter").wait(90):
            raise SystemExit((self.records / "submitter.log").read_text())
        zero = int(time.time()) + 5
        part = [*self.bench, "--start", str(zero), "--role"]
        watched = [f"--watch=node{machine}={node.pid}" for machine, node in enumerate(nodes)]
        clients = [
            self.start("conductor", MACHINES, *part, "conductor", "--submitted"),
            self.start("consumer0", MACHINES, *part, "consumer0"),
            self.start("disturber", MACHINES, *part, "disturber", *watched),
            *(
                self.start(f"source{it}", it, *part, f"source{it}", "--host", f"m{it}")
                for it in range(MACHINES)
            ),
        ]
        sleep_until(zero + self.case.warm_up / 2)
        for quota in self.quotas:
            quota.limit(WEAK_CORES)
        if self.case.late_source:
            clients[-1].send_signal(signal.SIGSTOP)
            time.sleep(self.case.late_source)
            clients[-1].send_signal(signal.SIGCONT)
        sleep_until(zero + self.case.warm_up)
        before = self.network.carried()
        if self.case.cut_link:
            sleep_until(zero + self.case.warm_up + 2)
            self.network.cut_first_link()
        for at, paused in self.case.pauses:
            for after, number in ((0, signal.SIGSTOP), (3, signal.SIGCONT)):
                sleep_until(zero + at + after)
                for machine in paused:
                    nodes[machine].send_signal(number)
        sleep_until(zero + self.case.warm_up + HOLD)
        packets, size = (now - then for now, then in zip(self.network.carried(), before, strict=True))
        for client in clients:
            client.wait(120)
        subprocess.run([self.retune, *self.bench, "--role", "checker", "--share", "0/1"], capture_output=True)
        report = subprocess.run(
            [self.retune, *self.bench, "--role", "report", "--json"], stdout=subprocess.PIPE
        )
        return {**json.loads(report.stdout), "packets": packets, "bytes": size}


def row(report: dict[str, Any]) -> str:
    delivered, delay = report["delivered_rate"], report["delay"]
    broken = [str(it["promise"]) for it in report["promises"] if it["outcome"] == "broken"]
    figures = [
        f"{delivered / 1e6:.0f}",
        f"{delay['p50']:.2f}, {delay['p99']:.2f}" if delay else "",
        f"{report['refused_bytes'] / 1e6:.0f}",
        f"{report['bytes'] / max(1, delivered * HOLD):.2f}",
        f"{report['packets'] * BLOCK_BYTES / max(1, delivered * HOLD):.1f}",
        ", ".join(broken) or "none",
    ]
    return " | ".join(figures)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("builds", nargs="+", type=Path, metavar="RETUNE")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument(
        "--records", type=Path, help="keep each trial's records and logs in a folder under this"
    )
    given = parser.parse_args()
    if os.geteuid():
        parser.error("network namespaces need root")
    print(
        "| case | build | MB/s out | median, p99 delay, s | MB refused | bytes a byte | packets a block | broken |"
    )
    print("|---|---|--:|--:|--:|--:|--:|---|")
    for name in given.cases:
        for _ in range(given.repeats):
            seed = int.from_bytes(os.urandom(2))
            for build in given.builds:
                with ExitStack() as stack:
                    folder = tempfile.TemporaryDirectory(prefix=f"{name}-")
                    records = Path(stack.enter_context(folder))
                    if given.records:
                        given.records.mkdir(parents=True, exist_ok=True)
                        records = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=given.records.resolve()))
                    report = Trial(stack, str(build.resolve()), CASES[name], seed, records).run()
                print(f"| {name} | {build} | {row(report)} |", flush=True)


main()
