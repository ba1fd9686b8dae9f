"""A small run in two halves. One release runs the first and stores it, and a later release must run the second.

To store a release's data, run this from the repository's root. The archives are never made again.

    RETUNE=its/retune PYTHONPATH=tests/kit python3 tests/upgrades/stored_run.py NAME

Each archive has two folders. `before` is everything that was on disk when the run was cut off. `after` has the
files that the same release wrote when it went on from there.
"""

import base64
import json
import shutil
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

import numpy as np
import requests
from array_site import ROOT, Site, wait_for

FRAME = 128
READ, FED, SAMPLES = 18 * FRAME + 48, 24 * FRAME + 100, 36 * FRAME
"""How much input had been read, and how much acknowledged, when the run was cut off; and how much there is."""
PROGRAM = "program.toml -D antennas=20 -D channels=16 -D taps=4 -D beams=2 -D integrate=4"
PROGRAM += " -D start=2027-01-04T10:00:00Z"
GUEST = "bursts.toml -D antennas=20 -D channels=16 -D beams=2 -D integrate=2"
VOLTAGES = 'voltages = "scale"\n[stages.scale]\nfrom = "beamform"\nby = 0.001\ntype = "ci8"\n'
QUIET, LOUD, ABSENT = (f"antennas --slice antenna={part}" for part in ("0..16", "16..18", "18..20"))
"""Three sources. The blocks of the first are packed, and those of the second cannot be."""
READERS = [
    "read beams --to out/beams.npy",
    "read beams --to out/beam{beam}.fil --subscription pulsars",
    "read voltages --to out/beam{beam}.dada",
    "read peaks --to out/peaks.npy",
    "read bursts.peaks --to out/bursts.npy",
]
FOLLOWER = "tables --save history --follow"


def first_half(site, options):
    random = np.random.default_rng(1)
    quiet = random.choice(np.int8([-3, 2]), (SAMPLES, 16, 2))
    loud = random.choice(np.int8([-128, 127]), (SAMPLES, 2, 2))
    for part, samples in enumerate(np.split(quiet, [READ, FED])):
        site.save(f"quiet{part}.npy", samples)
    for part, samples in enumerate(np.split(loud, [READ])):
        site.save(f"loud{part}.npy", samples)
    text = (ROOT / "programs/search.toml").read_text()
    (site.folder / "program.toml").write_text(f"frame = {FRAME}\n{text}{VOLTAGES}")
    shutil.copy(ROOT / "programs/bursts.toml", site.folder)
    (site.folder / "out").mkdir()

    def set_gains(at, run=site.retune):
        site.save("gains.npy", random.uniform(0.5, 2, (20, 16)).astype(np.complex64))
        run(f"set gains=gains.npy --at {at}")
        (site.folder / "gains.npy").unlink()

    def acknowledged(first):
        return next(it["acknowledged"] for it in site.mark("sources") if it["range"][0] == first)

    site.up(f"--nodes 3 --cores 1 --memory 256MiB --disk 32MiB {options}")
    site.retune(f"submit {PROGRAM} --subscription default --subscription pulsars=beams")
    clients = [site.start(FOLLOWER)]
    wait_for("the history", (site.folder / "history/history.toml").exists)
    for frame in 1, 3, 21, 30:
        set_gains(frame * FRAME)
    site.retune(f"add {GUEST} --at {2 * FRAME}")
    site.retune("switch --layout corner-turn --force")
    clients += map(site.start, READERS)
    for source, name in (QUIET, "quiet"), (LOUD, "loud"), (ABSENT, "loud"):
        site.retune(f"feed {source} --from {name}0.npy")
    wait_for("a snapshot", lambda: site.mark("floor") > 0)
    wait_for("every version", lambda: len(list(site.folder.glob("history/gains*"))) == 5)
    for client in clients:
        client.kill()
    set_gains(0, site.refusal)

    site.retune(f"fill {ABSENT}")
    site.retune(f"feed {QUIET} --from quiet1.npy")
    feed = site.start(f"feed {LOUD} --from loud1.npy --rate 1kB/s")
    wait_for("a part of the file", lambda: acknowledged(16) >= 23 * FRAME)
    feed.kill()
    wait_for("zeros", lambda: site.mark("ingested") >= 22 * FRAME)
    assert acknowledged(16) < SAMPLES
    (site.folder / "status.json").write_text(json.dumps(site.status()["run"], indent=1))
    (site.folder / "tables.json").write_text(site.retune("tables --json"))

    stored = b"".join(path.read_bytes() for path in site.folder.glob("cluster/node*/blocks"))
    unread = slice(20 * FRAME, 21 * FRAME)
    assert loud[unread].tobytes() in stored and quiet[unread].tobytes() not in stored
    filled = np.concatenate([loud[:READ], np.zeros_like(loud[READ:])])
    site.save("antennas.npy", np.concatenate([quiet, loud, filled], axis=1))


def second_half(site):
    """Runs the interrupted commands again, and feeds the rest."""
    clients = [site.start(line) for line in [*READERS, FOLLOWER]]
    site.retune(f"feed {LOUD} --from loud1.npy --close")
    site.retune(f"feed {QUIET} --from quiet2.npy --close")
    for client in clients:
        site.finish(client)


def etcd(folder, call, **arguments):
    """Calls the key-value service of the etcd that `retune up` runs in `folder`."""
    layout = tomllib.loads((folder / "layout.toml").read_text())
    url = f"http://{layout['host']}:{layout['etcd'][0][0]}/v3/kv/{call}"
    with requests.Session() as session:
        session.trust_env = False
        response = session.post(url, json=arguments, timeout=60)
    response.raise_for_status()
    return response.json()


def make(archive, options, folder, first_half, second_half, start_again=Site.up):
    site, cluster = Site(folder / "run"), folder / "run/cluster"
    site.folder.mkdir()
    try:
        first_half(site, options)
        if options:
            # The keys and values are retune's. The files that hold them are etcd's, and take 400 MB.
            everything = base64.b64encode(b"\0").decode()
            entries = etcd(cluster, "range", key=everything, range_end=everything)["kvs"]
            (site.folder / "etcd.json").write_text(json.dumps({it["key"]: it["value"] for it in entries}))
        site.retune("down --dir cluster")
        shutil.copytree(site.folder, folder / "before", ignore=shutil.ignore_patterns("logs", "etcd?"))
        start_again(site)
        second_half(site)
    finally:
        site.close()
    with tarfile.open(archive, "x:xz", preset=9) as tar:
        tar.add(folder / "before", "before")
        tar.add(site.folder / "out", "after")


def make_both(subfolder, first_half, second_half):
    """Makes an archive for each kind of control store, named after the script's argument."""
    for store, options in ("embedded", ""), ("etcd", "--etcd"):
        archive = Path(__file__).parent / subfolder / f"{sys.argv[1]}-{store}.tar.xz"
        with tempfile.TemporaryDirectory(prefix="retune-") as folder:
            make(archive, options, Path(folder), first_half, second_half)


if __name__ == "__main__":
    make_both(".", first_half, second_half)
