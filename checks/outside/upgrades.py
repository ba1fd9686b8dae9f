"""A rolling upgrade amid faults. `python checks/outside/upgrades.py FOLDER` builds the next release for it.

That is this source with the edits of checks/upgrade, which change a message. `RETUNE_NEXT` must name the folder.
"""

import contextlib
import random
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from machine import NEXT, has_failed
from restarts import STORMY
from scenes import rage, scene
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
