"""The interpreter may exit while other threads are still inside the package."""

import subprocess
import sys

import retune

SCRIPT = """
import ctypes, sys, threading, time
import numpy as np
import retune

cluster, program = retune.Cluster(sys.argv[1]), retune.Program.load(sys.argv[2])
consumers = [cluster.read("y", subscription=f"reader{number}") for number in range(8)]

def poll():
    while True:
        cluster.status()

calls = [consumer.all for consumer in consumers] + [poll]
calls += [lambda run=run: run(x=np.ones(64, np.float32)) for run in (program.run, program.reference)]
threads = [threading.Thread(target=call, daemon=True) for call in calls]
for thread in threads:
    thread.start()
    time.sleep(0.007)  # So that they wake up at different moments.
time.sleep(0.3)
print(all(thread.is_alive() for thread in threads))

# The process lingers for 0.3 s after the interpreter is gone, as it might on a crowded machine.
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.usleep, 300_000, None)
"""

STAGE = """
@stage(budget=2**30)
def spin(x: Read(f32), y: Write(f32)):
    value = x[0]
    for turn in range(10**9):
        value = sin(value) + 1
    y[0] = value
"""


def test_the_interpreter_exits_cleanly_with_threads_blocked_in_calls(cluster, tmp_path):
    (tmp_path / "spin.py").write_text(STAGE)
    program = tmp_path / "spin.toml"
    program.write_text(
        '[inputs]\nx = "f32"\n[stages.spin]\nkind = "spin.py"\nfrom = "x"\n[outputs]\ny = "spin"\n'
    )
    cluster.submit(retune.Program.load(program))

    words = [sys.executable, "-c", SCRIPT, cluster.file, program]
    # A thread that wakes up during the shutdown itself is parked by Python, so one try may not stage the case.
    for _ in range(4):
        done = subprocess.run(words, check=False, capture_output=True, text=True, timeout=120)
        assert (done.returncode, done.stdout, done.stderr) == (0, "True\n", "")
