"""The worst attacks of `checks/rights`, by callers that each have one right."""

import math
import os
import resource
import sys
import time
from pathlib import Path

import pytest

import retune
from testbed import Call, require

sys.path.append(str(Path(__file__).parents[2] / "checks" / "rights"))

from victim import Victim, measure  # noqa: E402

# isort: split
import shapes  # noqa: E402

MEMORY_MIB = 128
LOOPS = 10
SLACK_SECONDS = 2
"""How much longer than beside no attacker an order or a reader may wait."""


@pytest.fixture
def victim(tmp_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    victim = Victim(tmp_path, has_gateways=False, spare_lanes=4)
    yield victim
    victim.bed.close()


def starve_the_controller(victim):
    core = max(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{victim.bed.processes['controller'].pid}/task"):
        os.sched_setaffinity(int(thread), [core])
    for index in range(LOOPS):
        victim.bed.spawn(f"loop{index}", ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])


@pytest.mark.timed(anywhere=True, cores=6)
def test_a_flood_at_a_starved_controller_holds_up_neither_orders_nor_output(victim):
    victim.start(f"{MEMORY_MIB}MiB")
    measure(victim, [("read", shapes.many_names)], 10)
    starve_the_controller(victim)

    calm, attacked = measure(victim, [], 10), measure(victim, [("read", shapes.many_readers)], 40)
    print(calm, attacked, sep="\n")
    assert attacked["wrong"] == 0
    for wait in ["order", "gap"]:
        assert attacked[wait] <= calm[wait] + SLACK_SECONDS, wait


@pytest.mark.timed(anywhere=True, cores=6)
@pytest.mark.open_bug("D23", shows="a new caller was kept out", timing=True)
def test_a_flood_of_handshakes_at_a_starved_controller_keeps_no_new_caller_out(victim):
    def seconds_for_a_new_callers_order():
        began = time.monotonic()
        victim.client("control").pause_tuner()
        return time.monotonic() - began

    victim.start(f"{MEMORY_MIB}MiB")
    starve_the_controller(victim)
    calm = seconds_for_a_new_callers_order()
    flood = Call(measure, victim, [("none", shapes.hellos_at_the_controller)], 40)
    time.sleep(20)
    try:
        attacked = seconds_for_a_new_callers_order()
    except retune.Unreachable:
        attacked = math.inf
    finally:
        flood.ends_within(60)
    print(calm, attacked, flood.result(), sep="\n")
    assert flood.result()["wrong"] == 0
    assert attacked <= calm + SLACK_SECONDS, "a new caller was kept out"


def test_nodes_keep_to_their_memory_under_all_rights_at_once(victim):
    victim.start(f"{MEMORY_MIB}MiB")
    calm = measure(victim, [], 45)
    require(calm["node_mib"] <= MEMORY_MIB, "the nodes to keep to their memory beside no attacker")
    attacks = [
        ("watch", shapes.unread_blocks),
        ("read", shapes.unread_slivers),
        ("feed", shapes.slivers_of_old_blocks),
        ("control", shapes.tasks_asked_and_cancelled),
    ]
    attacked = measure(victim, attacks, 40)
    print(calm, attacked, sep="\n")
    assert attacked["wrong"] == 0
    assert attacked["node_mib"] <= MEMORY_MIB, "a node went beyond its memory"
