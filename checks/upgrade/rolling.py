"""Upgrades a cluster under the main job, one process at a time, with a kill in the middle and one node going back.

    python3 checks/upgrade/next_release.py FOLDER
    python3 checks/upgrade/rolling.py FOLDER

`retune bench` feeds, reads and judges. This fails unless every output is exact, nothing is refused, no stall is over 1 s,
and the upgrade itself behaves as docs/upgrades.md says. Records and logs stay in FOLDER/trial.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any

from next_release import NOTICE, ROOT

MAIN_JOB, SCENARIO = ROOT / "scenarios/main.toml", ROOT / "scenarios/upgrade.toml"
PATIENCE = 60
SECONDS_TO_SUBMIT = 20


def wait_for(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)


def has_ended(pid: int) -> bool:
    return not os.path.exists(f"/proc/{pid}/exe")


class Site:
    """A cluster from `retune up`, with the clients of `retune bench`. A `release` is "old" or "new"."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.builds, self.folder = options, options.folder, options.folder / "trial"
        self.parts: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes = [f"node{number}" for number in range(options.nodes)]
        self.bench = ["bench", str(SCENARIO), "--nodes", str(options.nodes), "--hold", str(options.hold)]
        self.bench += ["--undisturbed"] * options.undisturbed
        self.start = time.time()
        # Each node gets a core to itself, if that leaves some for all other processes.
        cores = sorted(os.sched_getaffinity(0))
        self.cores = dict(zip(self.nodes, cores, strict=False)) if len(cores) > options.nodes else {}
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir()

    def call(self, release: str, *words: object) -> subprocess.CompletedProcess[str]:
        command = [self.builds / release, "-c", "cluster/cluster.toml", *map(str, words)]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=10 * PATIENCE)

    def retune(self, release: str, *words: object) -> str:
        done = self.call(release, *words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def expect_refusal(self, cause: str, release: str, *words: str) -> None:
        done = self.call(release, *words)
        assert done.returncode == 1 and cause in done.stderr, done.stderr
        self.say(f"{release} `{' '.join(words)}` is refused: {done.stderr.strip()}")

    def say(self, text: str) -> None:
        print(f"{time.time() - self.start:6.1f} s  {text}", flush=True)

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self.retune("new", "status", "--json")))

    def process(self, name: str) -> dict[str, Any]:
        return next((it for it in self.status()["processes"] if it["name"] == name), {})

    def is_safe(self) -> bool:
        """Whether the manual lets an operator go on to the next node."""
        status = self.status()
        are_sound = all(node["state"] == "up" and not node["catching_up"] for node in status["nodes"])
        return are_sound and status["single_copies"] == status["stale_nodes"] == 0

    def play(self, release: str, name: str, *role: str) -> None:
        words = [
            self.builds / release,
            "-c",
            "cluster/cluster.toml",
            *self.bench,
            "--start",
            str(self.start),
            "--role",
            *role,
        ]
        with open(self.folder / f"{name}.log", "a") as log:
            self.parts[name] = subprocess.Popen(words, cwd=self.folder, stdout=log, stderr=log)

    def confine(self, node: str) -> None:
        pid = self.process(node)["pid"]
        if self.cores:
            subprocess.run(["taskset", "-acp", str(self.cores[node]), str(pid)], capture_output=True)
        self.play("new", f"disturber-{pid}", "disturber", "--watch", f"{node}={pid}")

    def half_load(self) -> str:
        probe = [
            "bench",
            MAIN_JOB,
            "--nodes",
            self.options.nodes,
            "--rate",
            "flat-out",
            "--hold",
            20,
            "--json",
        ]
        report = self.retune("old", *probe, *["--undisturbed"] * self.options.undisturbed)
        most = json.loads(report)["delivered_rate"] / 1e6
        print(f"flat out, the cluster delivers {most:.0f} MB/s")
        return f"{most / 2:.0f}MB/s"

    def launch(self) -> list[str]:
        """Starts everything as the old release, and returns the clients. The conductor only submits and watches."""
        seed = str(time.time_ns() % 1_000_000)
        self.bench += [
            "--rate",
            self.options.rate or self.half_load(),
            "--seed",
            seed,
            "--records",
            "records",
        ]
        os.sched_setaffinity(0, os.sched_getaffinity(0) - set(self.cores.values()))
        self.retune(
            "old",
            *f"up --dir cluster --etcd --nodes {len(self.nodes)} --cores 1 --memory 2GB --disk 4GB".split(),
        )
        self.start = time.time() + SECONDS_TO_SUBMIT
        self.play("new", "conductor", "conductor")
        clients = self.retune("old", *self.bench, "--role", "clients").split()
        for client in clients:
            self.play("old", client, client)
        for node in self.nodes:
            self.confine(node)
        return clients

    def restart(self, name: str, release: str) -> None:
        pid = self.process(name)["pid"]
        os.kill(pid, signal.SIGKILL)
        wait_for(f"{name} to end", lambda: has_ended(pid))
        self.retune(release, "up", "--dir", "cluster")
        wait_for(f"{name} to return", lambda: self.process(name).get("pid", pid) != pid)
        assert self.process(name)["release"].endswith("-next") == (release == "new")
        if name in self.nodes:
            self.confine(name)
        wait_for("two copies of every block", self.is_safe)
        self.say(f"{name} runs the {release} release")

    def replace_node(self, node: str, release: str) -> None:
        self.retune("old", "drain", node)
        self.restart(node, release)

    def replace_client(self, client: str) -> None:
        self.parts[client].kill()
        self.parts[client].wait()
        self.play("new", client, client)
        pid = self.parts[client].pid
        wait_for(client, lambda: any(it["pid"] == pid and it["name"] for it in self.status()["processes"]))
        self.await_output()
        self.say(f"{client} runs the new release")

    def await_output(self) -> None:
        ingested = self.status()["run"]["ingested"]
        wait_for("output", lambda: self.status()["run"]["floor"] > ingested)

    def has_heard_new_form(self, client: str) -> bool:
        return NOTICE in (self.folder / f"{client}.log").read_text()

    def close(self) -> None:
        for part in self.parts.values():
            part.kill()
            part.wait()
        self.call("new", "down", "--dir", "cluster")
        for data in [*self.folder.glob("cluster/node*"), *self.folder.glob("cluster/etcd*")]:
            shutil.rmtree(data)


def upgrade(site: Site, clients: list[str]) -> None:
    sources, finish = [client for client in clients if client.startswith("source")], ("upgrade", "--finish")
    status = site.status()
    leader = status["controller"]
    standbys = [
        it["name"] for it in status["processes"] if it["role"] == "controller" and it["name"] != leader
    ]
    # The old release must be able to lead with what the new one has stored.
    for controller, release in [(standbys[0], "new"), (leader, "new"), (leader, "old"), (leader, "new")]:
        site.restart(controller, release)

    half = len(site.nodes) // 2
    for node in site.nodes[:half]:
        site.replace_node(node, "new")
    site.say(f"killing {site.nodes[half]}")
    site.restart(site.nodes[half], "new")
    site.replace_node("node0", "old")
    for node in site.nodes[half + 1 :]:
        site.replace_node(node, "new")
    site.expect_refusal("node node0", "new", *finish)
    site.replace_node("node0", "new")

    for client in clients[1:]:
        site.replace_client(client)
    site.expect_refusal("source antennas 0..", "new", *finish)
    site.replace_client(clients[0])
    site.expect_refusal(f"controller {standbys[1]}", "new", *finish)
    site.restart(standbys[1], "new")

    assert not any(map(site.has_heard_new_form, sources))
    site.say(site.retune("new", *finish).strip())
    wait_for("receipts in their new form", lambda: all(map(site.has_heard_new_form, sources)))
    site.expect_refusal("cannot be undone", "old", "status")
    site.expect_refusal(
        "cannot be undone", "old", *"node --dir cluster/node-late --name late --listen 127.0.0.1:0".split()
    )
    site.await_output()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "folder", type=lambda text: Path(text).absolute(), help="with the builds `old` and `new`"
    )
    parser.add_argument("--rate", help="such as 1GB/s [default: half of what the cluster delivers flat out]")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument(
        "--hold", type=int, default=tomllib.loads(SCENARIO.read_text())["load"]["hold"], help="seconds"
    )
    parser.add_argument(
        "--undisturbed", action="store_true", help="leave out the main job's slowdowns and pauses"
    )
    site, cores = Site(parser.parse_args()), os.sched_getaffinity(0)
    try:
        clients = site.launch()
        warm_up = tomllib.loads(MAIN_JOB.read_text())["load"]["warm_up"]
        time.sleep(max(0, site.start + warm_up + 1 - time.time()))
        upgrade(site, clients)
        assert site.parts["conductor"].wait() == 0, "the run did not reach its end"
    finally:
        site.close()
    os.sched_setaffinity(0, cores)
    site.retune("new", *site.bench, "--role", "checker")
    report = site.call("new", *site.bench, "--role", "report")
    print(report.stdout + report.stderr)
    return report.returncode


if __name__ == "__main__":
    raise SystemExit(main())
