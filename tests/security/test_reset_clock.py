"""Clocks need not agree, and may step."""

import os
import subprocess

from testbed import require


def run(*words, env):
    return subprocess.run(words, capture_output=True, text=True, timeout=60, env=env)


def status_at(bed, date):
    bed.start(2, credentials=True)
    environment = os.environ | {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "TZ": "UTC"}
    require(run("faketime", date, "date", "+%Y", env=environment).stdout[:4] == date[:4], "faketime to work")
    status = run("faketime", date, *bed.command("status"), env=environment)
    assert status.returncode == 0, " ".join(status.stderr.split())


def test_a_machine_whose_clock_was_reset_can_use_its_credentials(bed):
    status_at(bed, "1970-01-02 00:00:00")


def test_control_a_clock_that_is_decades_behind(bed):
    status_at(bed, "1980-01-02 00:00:00")
