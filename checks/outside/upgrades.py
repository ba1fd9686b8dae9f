"""Upgrades amid faults: from the release that `RETUNE_OLD` names with one stop, and to the next one with none.

`python checks/outside/upgrades.py FOLDER` builds that next release.
It is this source with the edits of checks/upgrade, which change a message. `RETUNE_NEXT` must name the folder.
"""

import contextlib
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

import model
import numpy as np
import record
from machine import NEXT, OLD, has_failed
from restarts import STORMY
from scenes import rage, scene, weather
from trial import Trial, background, eventually


def restart(t: Trial, name: str, is_new: bool) -> None:
    with t.fault("killed", [name]):
        (t.machine.upgraded.add if is_new else t.machine.upgraded.discard)(name)


def version(t: Trial) -> int:
    return eventually(lambda: (it := t.status()) and it["confirmed"] and it, 40)["cluster_version"]


def mix_releases(t: Trial, names: list[str], seconds: float) -> None:
    """In a storm, processes go to the next release and back. One never does, so no `--finish` may succeed."""
    holdout, until, busy, loss = t.dice.choice(names), time.monotonic() + seconds, {}, threading.Lock()

    def try_to_finish() -> None:
        while time.monotonic() < until:
            t.order("upgrade", "--finish", seconds=30)
            time.sleep(0.5)

    dice = [random.Random(f"{t.settings.seed} {number}") for number in range(t.settings.tempo)]
    threads = [background(rage, t, each, until, busy, loss) for each in dice] + [background(try_to_finish)]
    while time.monotonic() < until:
        name = t.dice.choice([it for it in names if it != holdout])
        with busy.setdefault(name, threading.Lock()):
            restart(t, name, t.dice.random() < 0.8)
        t.machine.upgraded ^= {"operator"}
        time.sleep(t.dice.uniform(0.3, 2))
    for thread in threads:
        thread.join()


def finish_behind_a_back(t: Trial, name: str, old: int) -> None:
    """One process goes back while the leader cannot hear of it, and the upgrade is finished meanwhile."""
    t.log("left behind", process=name)
    with t.fault("cut", [name], [it for it in t.controllers if it != name]):
        with t.machine.lock:
            restart(t, name, False)
            process = t.machine.processes.pop(name)  # Nobody is to restart it.
        time.sleep(t.dice.choice([0, 0, 4]))
        finishing = background(t.order, "upgrade", "--finish", *["--force"] * t.dice.randrange(2))
        time.sleep(t.dice.uniform(0, 0.2))
        harm = t.dice.choice(["killed", "paused", None])
        with t.fault(harm, [t.leader()]) if harm and t.leader() != name else contextlib.nullcontext():
            time.sleep(3)
        finishing.join()
    if version(t) > old:
        t.count("old processes shut out", 1)
        is_told = has_failed(process, 30) and "cannot be undone" in (t.folder / f"{name}.log").read_text()
        t.expect([145], is_told, f"{name}, of the old release, exits and says why")
    has_failed(process, 0)
    restart(t, name, True)


@scene(
    **STORMY | {"tempo": [1, 2]},
    nodes=[3, 4, 5],
    lanes=32,
    etcd=[True, True, False],
    credentials=[True, False],
    homes=[0, 2],
    readers="who,plain,loop",
)
def upgrade(t: Trial) -> None:
    """Releases are mixed in a storm. Then the upgrade is finished at an awkward moment, and all is killed."""
    assert NEXT, __doc__
    t.log("at stake", promises=[143])
    t.operate("switches", "updates")
    names, old = t.nodes + t.controllers + t.sources + t.readers, version(t)
    mix_releases(t, names, 45)
    t.machine.upgraded.add("operator")
    t.expect([144], version(t) == old, "no upgrade is finished while a process has the old release")
    t.expect([37, 143], t.flows(), "output flows among mixed releases")
    for name in set(names) - t.machine.upgraded:
        restart(t, name, True)
        time.sleep(1)
    eventually(t.are_all_up, 20)
    time.sleep(6)
    finish_behind_a_back(t, t.dice.choice([it for it in names if it != t.leader()]), old)
    is_finished = eventually(lambda: t.order("upgrade", "--finish").ok, 40) and version(t) > old
    t.expect([144], is_finished, "the upgrade is finished once all have the new release")
    time.sleep(3)
    with t.fault("killed", t.nodes + t.controllers + t.sources):
        time.sleep(1)
    t.expect([143, 145], t.flows() and version(t) > old, "output flows under the new version")
    t.finish([37, 143])


class OneStopTrial(Trial):
    """Begins under the old release, whose only clients are `retune feed` and `retune read`."""

    OLD_SECONDS = 30

    def begin(self) -> None:
        assert OLD, __doc__
        self.submit()
        for name, output in (self.outputs | {"file": "plain"}).items():
            if name in [*self.readers, "file"]:
                words = ["read", output, "--to", self.folder / f"{name}.npy", "--subscription", name]
                self.machine.start(name, [*self.machine.retune, *words])
        speed = self.settings.rate * model.FRAME
        for index, name in enumerate(self.sources):
            tokens, (lanes,) = (
                self.job.samples(index, 1, 0, self.OLD_SECONDS * speed),
                self.job.part(index).values(),
            )
            np.save(path := self.machine.data / f"{name}.npy", tokens)
            self.log("opened", source=index, life=1, position=0, began=0)
            self.log("sent", source=index, life=1, first=0, end=len(tokens))
            words = ["feed", "x", "--from", path, "--slice", f"lane={lanes.start}..{lanes.stop}"]
            rate = f"{speed * tokens[0].nbytes // 1000}kB/s"
            self.machine.start(name, [*self.machine.retune, *words, "--rate", rate])

    def hand_over(self, acknowledged: list[int]) -> None:
        """Enters the old clients' work in the record, and has the usual ones go on from there."""
        for index, position in enumerate(acknowledged):
            self.log("acked", source=index, life=1, position=position)
            self.board[f"sent{index}"] = self.board["due"] = position
        for name in self.readers:
            tokens, log = np.load(self.folder / f"{name}.npy"), record.open_log(self.folder, name)
            got = {"first": 0, "end": len(tokens), "rows": np.arange(len(tokens)), "part": slice(None)}
            log("reading", position=0, asked=None, missed=[], best_effort=False)
            log("got", output=name, data=tokens, missed=[], **got)
            self.board[name] = len(tokens) * (1 if name == "who" else model.OVER)
        self.start_clients()
        self.machine.start("file")


@scene(
    **STORMY | {"seconds": 24},
    old=True,
    files=True,
    lanes=32,
    state=True,
    etcd=[True, False],
    credentials=[True, False],
    readers="who,plain,loop",
    how=["stopped", "killed"],
    overlooked=[True, False],
)
def one_stop(t: OneStopTrial) -> None:
    """The old release is stopped or killed behind a backlog, amid switches and updates. A storm follows under the new."""
    t.log("at stake", promises=[110, 410])
    t.operate("switches", "updates")
    time.sleep(8)
    t.machine.kill("loop")
    with t.fault("killed", [t.dice.choice(t.nodes)]):
        time.sleep(2)
    time.sleep(t.dice.uniform(0, 4))
    run = eventually(t.status, 15)["run"]
    assert run["floor"] > 0, "the old release freed nothing"
    with t.machine.lock:
        overlooked = [t.machine.processes.pop(name) for name in t.nodes[: t.settings.overlooked]]
        for names in [*t.sources, "who", "plain", "file"], t.nodes[t.settings.overlooked :] + t.controllers:
            for process in [t.machine.processes.pop(name) for name in names]:
                process.terminate() if t.settings.how == "stopped" else process.kill()
                has_failed(process, 15)
        t.machine.is_old = False
        for name in names:
            t.machine.start(name)
    t.hand_over([it["acknowledged"] for it in sorted(run["sources"], key=lambda it: it["range"])])
    for process in overlooked:
        is_told = eventually(lambda: "version" in (t.folder / "node0.log").read_text()[-2000:], 30)
        t.expect([411], is_told and t.states()["node0"] != "up", "an old node is kept out, and says why")
        has_failed(process, 0)
        t.machine.start("node0")
    t.expect([110, 410], t.flows(), "output flows under the new release")
    weather(t)
    t.finish([110, 410])
    if t.expect([84], eventually(lambda: t.machine.processes["file"].poll() == 0, 30), "the recording ends"):
        t.log("recorded", data=np.load(t.folder / "file.npy"))


def build_next_release(folder: Path) -> None:
    sys.path.append(str(Path(__file__).absolute().parents[1] / "upgrade"))
    from next_release import PROTOCOL, ROOT, SOURCES, edited_files

    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["cp", "-rp", "--remove-destination", *SOURCES, folder], cwd=ROOT, check=True)
    for name, text in edited_files().items():
        (folder / PROTOCOL / name).write_text(text)
    subprocess.run(["cargo", "build", "--workspace", "--exclude=xtask"], cwd=folder, check=True)
    shutil.copy(folder / "target/debug/retune", folder)
    shutil.copy(folder / "target/debug/libretune_native.so", folder / "python/retune/_native.abi3.so")


if __name__ == "__main__":
    build_next_release(Path(sys.argv[1]).absolute())
