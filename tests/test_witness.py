"""The witness excuses only a failure of timing, and only where the machine fell short."""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from cores import own_cores
from witness import Account, Shortfall, excuse, measure_slowness, seconds_of_family

PAUSE = Shortfall(10, 10.2, "a pause")

SUITE = """
import os, signal, subprocess, time
import pytest
from witness import assert_in_time, seconds_of_family

pytestmark = pytest.mark.timed

def pause_the_witness():
    time.sleep(0.5)
    start = time.monotonic()
    os.kill(os.getppid(), signal.SIGSTOP)
    time.sleep(1)
    os.kill(os.getppid(), signal.SIGCONT)
    return start, time.monotonic()

def test_late_in_a_pause():
    assert_in_time(False, "it was late", pause_the_witness())

def test_late_at_another_time_too():
    assert_in_time(False, "it was late", pause_the_witness(), (-2, -1))

@pytest.mark.timed(anywhere=True)
def test_late_on_one_core():
    assert_in_time(False, "it was late", (time.monotonic(), time.sleep(0.1) or time.monotonic()))

@pytest.mark.timed(anywhere=True)
def test_wrong_on_one_core():
    assert False

def test_a_daemon_is_part_of_the_test():
    daemon = int(subprocess.check_output("setsid sleep 60 >/dev/null & echo $!", shell=True))
    family = seconds_of_family(os.getppid())
    os.kill(daemon, signal.SIGKILL)
    assert daemon in family
    while os.path.exists(f"/proc/{daemon}"):
        time.sleep(0.01)

def test_wrong_in_a_pause():
    pause_the_witness()
    assert False
"""


def test_shortfalls_must_cover_a_tenth_of_every_span():
    assert excuse([PAUSE], [(9.5, 10.5)]) == [PAUSE]
    assert not excuse([PAUSE], [(9, 12)])
    assert not excuse([PAUSE, PAUSE], [(9, 12)])
    assert not excuse([PAUSE], [(9.5, 10.5), (20, 21)])


def test_a_failure_with_no_span_needs_some_shortfall():
    assert excuse([PAUSE], []) and not excuse([], [])


def test_a_disk_that_is_evenly_slow_counts_as_slowness(tmp_path, monkeypatch):
    assert measure_slowness(tmp_path) >= 1
    monkeypatch.setattr(os, "fdatasync", lambda _: time.sleep(0.01))
    assert measure_slowness(tmp_path) >= 5


def test_what_a_test_has_started_does_not_count_as_other_work():
    spin = "import time\nwhile time.process_time() < 0.3: pass\nprint(flush=True)\ninput()"
    before = sum(seconds_of_family(os.getpid()).values())
    with subprocess.Popen([sys.executable, "-c", spin], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        seconds = sum(seconds_of_family(os.getpid()).values()) - before
        child.stdin.write(b"\n")
    assert seconds > 0.25


def test_time_that_is_lost_with_a_process_is_not_taken_for_other_work():
    spin = "import time\nwhile time.process_time() < 1: pass\nprint(flush=True)\ninput()"
    # The system then drops the time of each child that ends, as it does for all processes of a namespace that ends.
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    with subprocess.Popen([sys.executable, "-c", spin], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        before = Account.of([])
        child.communicate(b"\n")
    while (after := Account.of([])).family.get(child.pid):
        time.sleep(0.01)
    assert sum(before.family.values()) - sum(after.family.values()) > 0.5, "no time was lost"
    assert after.others_since(before) == 0


def test_other_work_is_what_the_test_has_not_had():
    assert Account(1, [], 13, {7: 3, 8: 1}).others_since(Account(0, [], 10, {7: 2})) == 1


def test_no_two_tests_have_one_core(tmp_path):
    usable, later = sorted(os.sched_getaffinity(0)), []

    def take_all():
        with own_cores(len(usable) + 1, tmp_path) as cores:
            later.extend(cores)

    with own_cores(1, tmp_path) as first:
        waiter = threading.Thread(target=take_all)
        waiter.start()
        waiter.join(0.5)
        assert first == usable[:1] and not later
    waiter.join()
    assert later == usable


def test_only_lateness_that_the_machine_accounts_for_has_no_verdict(tmp_path):
    for name in ["conftest.py", "cores.py", "witness.py"]:
        shutil.copy(Path(__file__).with_name(name), tmp_path)
    (tmp_path / "test_suite.py").write_text(SUITE)
    environment = {key: value for key, value in os.environ.items() if not key.startswith("PYTEST_")}

    one_core = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    command = [*one_core, sys.executable, "-m", "pytest", "-v", "--basetemp", tmp_path / "folders"]
    said = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True).stdout

    assert "test_late_in_a_pause NO VERDICT" in said and "But the machine fell short" in said, said
    assert "test_late_at_another_time_too FAILED" in said and "test_wrong_in_a_pause FAILED" in said, said
    assert "test_late_on_one_core NO VERDICT" in said and "test_wrong_on_one_core FAILED" in said, said
    assert "test_a_daemon_is_part_of_the_test PASSED" in said, said
