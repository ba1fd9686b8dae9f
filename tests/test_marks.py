"""The mark of an open bug excuses only the failure that it names."""

import ast
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

TESTS = Path(__file__).parent
SUITE = """
import os
import pytest
from witness import TimingFailure, assert_in_time

mark = pytest.mark.open_bug
certain, by_chance = mark("X", shows="stuck at"), mark("X", shows="stuck at", timing=True)

@certain
def test_its_bug(): assert 1 == 2, "stuck at 1"
@by_chance
def test_its_lateness(): assert_in_time(False, "stuck at 1")
@by_chance
def test_lucky(): pass
@certain
def test_fixed(): pass
@by_chance
def test_wrong_bit(): assert 1 == 2, "wrong, and stuck at 1"
@by_chance
def test_not_staged(): raise TimingFailure("stuck at 1")
@by_chance
def test_broken_import(): from witness import nothing
@by_chance
def test_crash(): os._exit(1)
@mark("X", timing=True)
def test_no_kind(): assert False
@mark("X", shows=".*")
def test_any_kind(): assert False
"""


def test_a_mark_excuses_nothing_else(tmp_path):
    for name in ["conftest.py", "cores.py", "witness.py"]:
        shutil.copy(TESTS / name, tmp_path)
    (tmp_path / "test_suite.py").write_text(SUITE)
    environment = {key: value for key, value in os.environ.items() if not key.startswith("PYTEST_")}
    command = [sys.executable, "-m", "pytest", "-v", "--basetemp", tmp_path / "folders"]
    said = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True).stdout

    outcomes = {}
    for name, outcome in re.findall(r"^test_suite.py::test_(\w+) ([A-Z]+)", said, re.MULTILINE):
        outcomes.setdefault(outcome, []).append(name)
    assert outcomes == {
        "XFAIL": ["its_bug", "its_lateness"],
        "XPASS": ["lucky"],
        "FAILED": ["fixed", "wrong_bit", "not_staged", "broken_import", "crash"],
        "ERROR": ["no_kind", "any_kind"],
    }, said


def test_every_mark_names_its_failure_also_where_the_test_command_does_not_run_it():
    paths = [*TESTS.rglob("*.py"), *TESTS.with_name("checks").rglob("*.py")]
    marks = {
        f"{path}:{node.lineno}": {it.arg for it in node.keywords}
        for path in paths
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Call) and getattr(node.func, "attr", None) == "open_bug"
    }
    assert not [place for place, keywords in marks.items() if keywords - {"timing"} != {"shows"}]
