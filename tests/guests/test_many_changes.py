"""A run forgets the guests that have left, so it can be changed any number of times.

For a long run that prints its memory as it goes: CHANGES=10000 pytest -s tests/guests/test_many_changes.py
"""

import faulthandler
import os
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from array_site import PATIENCE, wait_for

import retune

FRAME, LANES = 256, 4
QUEUED = 12
"""How many changes lie ahead of the input. Each program runs for one frame."""
REMEMBERED = 8


def program(scan, tables=1):
    """Multiplies by one more than the number of its scan, with tables of its own."""
    made = retune.Program(frame=FRAME)
    stream = made.input("x", f"f32[lane={LANES}]")
    for gain in [1] * (tables - 1) + [scan + 1]:
        stream = made.stage("fir", stream, taps=1, coefficients=np.array([gain], np.float32))
    made.output("y", stream)
    return made


def output_of(scan):
    return f"scan{scan}.y" if scan else "y"


def samples_of(scan):
    return np.random.default_rng(scan).standard_normal((FRAME, LANES), np.float32)


def observe(cluster, source, scan):
    source.send(samples_of(scan))
    assert np.array_equal(cluster.read(output_of(scan)).all(), samples_of(scan) * np.float32(scan + 1))


def start(site):
    site.up("--nodes 3 --cores 1 --memory 256MiB --disk 64MiB")
    cluster = retune.Cluster(site.folder / "cluster/cluster.toml")
    cluster.submit(program(0))
    return cluster


def kibibytes(site):
    """Of the controller and each node, and then of the control store."""
    pids = subprocess.check_output(
        ["pgrep", "-f", f"{site.folder}/cluster/(controller|node)"], text=True
    ).split()
    memory = [int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) for pid in pids]
    return [*memory, (site.folder / "cluster/controller0/control.redb").stat().st_size >> 10]


def run_until_forgotten(site, source, running, old):
    """Goes on with one scan until the run has forgotten an older one. Returns the reader of the first."""
    reader = site.start(f"read {output_of(running)} --to last.npy")

    def is_forgotten():
        source.send(samples_of(running))
        return site.mark("outputs")[1]["from"] > old * FRAME

    wait_for(f"scan {old} to be forgotten", is_forgotten)
    return reader


def change_many_times(site, count, change):
    count, cluster = int(os.environ.get("CHANGES", count)), start(site)
    source, sizes = cluster.source("x"), []
    for scan in range(1, count + 1):
        change(cluster, scan)
        if scan >= QUEUED:
            observe(cluster, source, scan - QUEUED)
        if scan % 500 == 0:
            # The time limit of a test begins again.
            signal.alarm(600)
            faulthandler.cancel_dump_traceback_later()
            sizes.append(kibibytes(site))
            print(
                f"{scan} changes: {sizes[-1]} KiB, and a status of {len(site.retune('status'))} bytes",
                flush=True,
            )
    assert len(sizes) < 4 or (np.array(sizes[-1]) < 1.5 * np.max(sizes[:3], axis=0)).all()
    with source:
        for scan in range(count - QUEUED + 1, count):
            observe(cluster, source, scan)
        reader = run_until_forgotten(site, source, count, count - REMEMBERED - 1)
    assert len(site.mark("outputs")) == REMEMBERED + 2 and len(site.retune("status").splitlines()) < 50
    tables = site.retune("tables")
    assert f"scan{count}." in tables and f"scan{count - REMEMBERED - 1}." not in tables

    site.retune("down --dir cluster")
    site.up()
    cluster = retune.Cluster(site.folder / "cluster/cluster.toml")
    with pytest.raises(retune.Error, match="has been used"):
        cluster.add(program(0), f"scan{count - 30}")
    assert "no output" in site.refusal(f"read {output_of(count - 30)} --to old.npy")
    cluster.feed("x", samples_of(0), close=True)
    site.finish(reader)
    assert np.array_equal(site.load("last.npy")[-FRAME:], samples_of(0) * np.float32(count + 1))


def test_a_program_is_replaced_more_often_than_the_log_has_room_for(site):
    change_many_times(
        site, 240, lambda cluster, scan: cluster.replace(program(scan), f"scan{scan}", at=scan * FRAME)
    )


def test_guests_take_turns_at_a_stage_whose_own_output_has_long_gone(site):
    def change(cluster, scan):
        cluster.add(program(scan, tables=32), f"scan{scan}", inputs={"x": "fir"}, at=scan * FRAME)
        cluster.remove(output_of(scan - 1), at=scan * FRAME)

    change_many_times(site, 40, change)


def test_a_saved_history_keeps_forgotten_guests_and_a_reader_that_slept_through_one_is_told(site):
    cluster = start(site)
    follower, source = site.start("tables --save history --follow"), cluster.source("x")
    wait_for("the follower", lambda: site.mark("history_subscriptions"))
    # The first scan is far longer than what a reader asks for ahead, so the sleeper cannot wake up to all of it.
    extra = 200 * FRAME
    for scan in range(1, QUEUED + 1):
        cluster.replace(program(scan), f"scan{scan}", at=scan * FRAME + (extra if scan > 1 else 0))
    sleeper = site.start("read scan1.y --to - --subscription sleeper --best-effort")
    wait_for(
        "the sleeper",
        lambda: any(it["name"] == "sleeper" and it["connected"] for it in site.mark("subscriptions")),
    )
    sleeper.send_signal(signal.SIGSTOP)
    observe(cluster, source, 0)
    source.send(np.zeros((FRAME + extra, LANES), np.float32))
    assert len(cluster.read(output_of(1)).all()) == FRAME + extra
    for scan in range(2, QUEUED):
        observe(cluster, source, scan)
    reader = run_until_forgotten(site, source, QUEUED, 1)
    source.close()
    site.finish(reader)
    site.finish(follower)
    assert len(list(site.folder.glob("history/scan1.*.npy"))) == 1
    assert '"scan1.' in (site.folder / "history/history.toml").read_text()
    sleeper.send_signal(signal.SIGCONT)
    assert "forgotten" in sleeper.communicate(timeout=PATIENCE)[1] and sleeper.returncode == 1
