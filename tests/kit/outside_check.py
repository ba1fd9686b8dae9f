"""Runs one scene of `checks/outside`, for cases that have not been reduced to a test of their own."""

import os
import re
import subprocess
import sys
from pathlib import Path

CHECK = Path(__file__).parents[2] / "checks/outside"


def verdict_on(scene, seed, folder, *, cores=None, options=()):
    """What the check prints. A scene that hangs or crashes is a failure, which no slow machine excuses."""
    chosen = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores]))
    words = [sys.executable, CHECK, "--seed", seed, "--runs", "1", "--scene", scene, *options]
    environment = os.environ | {"TMPDIR": str(folder)}
    done = subprocess.run(
        ["taskset", "-c", chosen, *words], capture_output=True, text=True, env=environment, check=False
    )
    has_ended = done.returncode in (0, 1) and "NO VERDICT" not in done.stdout
    assert has_ended, f"the scene did not come to its end: {done.stdout}{done.stderr}"
    return done.stdout


def assert_kept(promise, verdict):
    assert re.search(f"^{promise}: kept", verdict, re.MULTILINE), verdict
