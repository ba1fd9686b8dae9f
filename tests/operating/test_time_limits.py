"""Limits of time that other tests leave out, so that a slow machine cannot fail them.

Here the witness judges them, and they grow with the slowness of the machine.
"""

import json
import subprocess
import time
import tomllib
from itertools import pairwise
from pathlib import Path

import pytest

import retune
from edge_tools import ANTENNAS, Digitisers, Gateway, chain, mark
from testbed import RETUNE
from witness import assert_in_time

pytestmark = pytest.mark.timed(cores=6)

ROOT = Path(__file__).parents[2]
SWITCH_STALL_PROMISE = 3


def bench(folder, name, changes=""):
    """The report on a scenario, which has lost nothing and given no wrong output."""
    scenario = folder / "scenario.toml"
    scenario.write_text(f'extends = "{ROOT}/scenarios/{name}.toml"\n{changes}')
    words = [RETUNE, "bench", scenario, "--seed=1", "--json", "--records", folder / "records"]
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.stdout, done.stderr
    report = json.loads(done.stdout)
    promises = [it for it in report["promises"] if it["number"] != SWITCH_STALL_PROMISE]
    assert not [it for it in promises if it["outcome"] == "broken"]
    return report


@pytest.mark.parametrize("name", ["short/updates", "short/kills-in-switches", "short/privileged-updates", "demo"])
def test_switches_and_updates_are_through_without_overtime(tmp_path, name, slowness):
    """Only a slow machine gets some."""
    hold = tomllib.loads((ROOT / f"scenarios/{name}.toml").read_text())["load"]["hold"]
    report = bench(tmp_path, name, f"load = {{ overtime = {min(hold * (slowness - 1), 120):.1f} }}")
    unmet = [it for it in report["expectations"] if not it["met"]]
    assert_in_time(not unmet, str(unmet))


@pytest.mark.parametrize("name", ["short/switches", "short/stateful"])
def test_eight_switches_take_fourteen_seconds_at_most_beside_their_trials(tmp_path, name, slowness):
    """The simulator has the same limit with the trials."""
    switches = [it["during"] for it in bench(tmp_path, name)["switches"] if it["requested"]]
    seconds = [it["end"] - it["start"] for it in switches]
    assert_in_time(len(seconds) == 8 and sum(seconds) <= 14 * slowness, f"they took {seconds} s")


def test_privileged_no_single_copy_comes_back_after_the_time_for_repair(tmp_path):
    """The scenario's own limit passes over all that are counted only briefly. Its disks are full until 18 s.

    A full node is taken out 7 s after its first write, whenever the dealer gives it one, and leaves single copies of its own.
    """
    kill = bench(tmp_path, "short/privileged-full-repair")["faults"][-1]
    lines = [json.loads(line) for line in (tmp_path / "records/trial0/statuses.ndjson").read_text().splitlines()]
    down = lambda line: {node["name"] for node in line["status"]["nodes"] if node["state"] == "down"}
    taken_out = [after["at"] for before, after in pairwise(lines) if down(after) - down(before)]
    counted = [it["at"] for it in lines if it["status"]["single_copies"] and kill["began"] + 13 < it["at"] < 18]
    late = [at for at in counted if not any(-0.5 < at - out < 4 for out in taken_out)]
    assert_in_time(not late, f"status counted single copies at {late} s")


def test_a_submit_takes_eight_seconds_at_most(bed):
    cluster = bed.start(6)
    program = retune.Program.load(ROOT / "programs/kestrel.toml", antennas=16, channels=64, beams=8, integrate=256)
    began = time.monotonic()
    cluster.submit(program)
    took = time.monotonic() - began
    assert_in_time(took <= 8 * bed.slowness, f"it took {took:.1f} s")


def test_a_standby_does_not_take_over_from_a_sound_gateway(bed):
    """The tests of pooling put up with that while they stage their case."""
    bed.start(3).submit(chain(bed, live=True), fixed_tables=True)
    active, standby = Gateway(bed, "active"), Gateway(bed, "standby")
    Digitisers(bed, dict.fromkeys(range(ANTENNAS), [active, standby])).start()
    bed.wait(lambda: mark(bed, "ingested") > 50_000, 60, "input")
    time.sleep(5)
    assert_in_time(standby.roles == ["standby"], f"it has been {standby.roles}")
    bed.assert_no_wait_was_long()
