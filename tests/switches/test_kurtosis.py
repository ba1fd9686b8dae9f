"""A shipped program at full size, through forced switches. Needs six free cores and 10 GB of memory."""

import json
import os
import re
import subprocess
import time
from itertools import pairwise
from pathlib import Path

import pytest

from bench_report import SWITCH_STALL_PROMISE, failures, judged_report
from witness import assert_in_time

SWITCH_STALL_SECONDS = 0.5
# The first and the third switch are to `unfused`.
UNFUSED_IS_SLOW = "switch [13]: .*(the new plan (kept needing|fell)|that plan is expected to take) "


def events(record, kind):
    entries = map(json.loads, record.read_text().splitlines())
    return [(it["at"], it["event"][kind]) for it in entries if kind in it["event"]]


def longest_gap(trial, start, end):
    """Of the gaps in an output that touch these times of the trial, the longest, by `time.monotonic`."""
    [(_, began)] = events(trial / "conductor.jsonl", "began")
    zero = began["unix_time"] - time.time() + time.monotonic()
    arrivals = ([at for at, _ in events(record, "received")] for record in trial.glob("consumer*.jsonl"))
    gaps = [(first, last) for times in arrivals for first, last in pairwise(times) if first < end and start < last]
    first, last = max(gaps, key=lambda gap: gap[1] - gap[0])
    return zero + first, zero + last


@pytest.mark.timed(cores=6)
@pytest.mark.open_bug("G8", shows="a switch stalled|`unfused` was too slow", timing=True)
def test_forced_switches_of_kurtosis_do_not_stall(tmp_path):
    scenario = Path(__file__).with_name("kurtosis.toml")
    options = ["--seed", "1", "--json", "--records", tmp_path / "records", "--scratch", tmp_path]
    bench = subprocess.run([os.environ["RETUNE"], "bench", scenario, *options], capture_output=True, text=True)
    # A slow machine can have a switch withdrawn. Only the witness may excuse that.
    withdrawn = ["requested switches not completed", "requests that failed"]
    report = judged_report(bench, but_for=[SWITCH_STALL_PROMISE, *withdrawn])
    failed = failures(report)
    refusals = events(tmp_path / "records/trial0/conductor.jsonl", "request_failed")
    refusals = [f"{it['what']}: {it['why']}" for _, it in refusals]
    only_refusals_failed = set(failed) - {SWITCH_STALL_PROMISE} == set(withdrawn)
    if only_refusals_failed and all(failed[name]["measured"] == len(refusals) for name in withdrawn):
        assert_in_time(not all(re.match(UNFUSED_IS_SLOW, it) for it in refusals), f"`unfused` was too slow: {refusals}")
    assert_in_time(set(failed) <= {SWITCH_STALL_PROMISE}, f"{failed}\n{refusals}\n{bench.stderr}")

    stalled = [it["judged"] for it in report["switches"] if it["stall"] > SWITCH_STALL_SECONDS]
    gaps = [longest_gap(tmp_path / "records/trial0", **judged) for judged in stalled]
    assert_in_time(not failed, f"a switch stalled: {failed}", *gaps)
    assert bench.returncode == 0, bench.stderr
