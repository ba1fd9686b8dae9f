"""A replay of a guest gives the cluster's bits, or is refused."""

import time

import numpy as np
import pytest
from files_kit import Shell
from testbed import Call, eventually, require

HOST = """frame = 256
inputs.x = "f32[lane=4]"
stages.fast = { from = "x", kind = "gain" }
stages.slow = { from = "fast", kind = "sum", over = 8 }
outputs = { fast = "fast", slow = "slow" }
"""
GUEST = """inputs.fast = { token = "f32[lane=4]" }
inputs.slow = { token = "f32[lane=4]"%s }
stages.seen = { from = "fast", kind = "copy" }
stages.y = { from = "slow", kind = "gain" }
outputs = { seen = "seen", out = "y" }
"""


def prepare(bed, guest):
    shell = Shell.of_cluster(bed)
    shell.write("host.toml", HOST.encode())
    shell.write("guest.toml", guest.encode())
    np.save(bed.folder / "seven.npy", np.full(4, 7, np.float32))
    shell.does("submit host.toml --no-tune --lead 1")
    shell.does("add guest.toml --at 0")
    return shell


def replay_from_an_early_save(bed, every):
    shell, cluster = prepare(bed, GUEST % every), bed.cluster
    reads = {it: Call(cluster.read(it).all) for it in ("fast", "slow", "guest.seen", "guest.out")}
    source = cluster.source("x")
    source.send(np.ones((1024, 4), np.float32))
    source.flush()
    require(eventually(lambda: cluster.status()["run"]["horizon"] > 1024, 20), "a horizon")
    time.sleep(2)
    shell.does("tables --save history")
    horizon = cluster.status()["run"]["horizon"]
    at = 2 * horizon // 256 * 256
    shell.does(f"set guest.y.gains=seven.npy --at {at}")
    source.send(np.ones((2 * at - 1024, 4), np.float32))
    source.close()
    made = {name: call.result() for name, call in reads.items() if call.ends_within(60)}
    np.save(bed.folder / "fast.npy", made["fast"])
    np.save(bed.folder / "slow.npy", made["slow"])
    is_done, _ = shell.tries(
        "reference guest.toml --history history --guest guest --input fast=fast.npy --input slow=slow.npy "
        "--output out=again.npy"
    )
    if is_done:
        wrong = (shell.load("again.npy") != made["guest.out"]).any(axis=1)
        assert not wrong.any(), f"the replay differs in {wrong.sum()} of {len(wrong)} tokens"


@pytest.mark.open_bug("A700", shows="the replay differs")
def test_a_history_that_was_saved_too_early_is_refused_for_a_slower_input(bed):
    replay_from_an_early_save(bed, "")


def test_control_the_guest_states_the_rate_of_that_input(bed):
    replay_from_an_early_save(bed, ", every = 8")
