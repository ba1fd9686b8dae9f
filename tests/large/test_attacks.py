"""The worst attacks of `checks/rights`, by callers that each have one right."""

import os
import resource
import sys
from pathlib import Path

import pytest

from testbed import require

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


@pytest.mark.timed(anywhere=True)
@pytest.mark.open_bug("D23", timing=True)
def test_a_flood_at_a_starved_controller_holds_up_neither_orders_nor_output(victim):
    victim.start(f"{MEMORY_MIB}MiB")
    measure(victim, [("read", shapes.many_names)], 10)
    core = max(os.sched_getaffinity(0))
    for thread in os.listdir(f"/proc/{victim.bed.processes['controller'].pid}/task"):
        os.sched_setaffinity(int(thread), [core])
    for index in range(LOOPS):
        victim.bed.spawn(f"loop{index}", ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])

    calm, attacked = measure(victim, [], 10), measure(victim, [("read", shapes.many_readers)], 40)
    print(calm, attacked, sep="\n")
    assert attacked["wrong"] == 0
    for wait in ["order", "gap"]:
        assert attacked[wait] <= calm[wait] + SLACK_SECONDS, wait


@pytest.mark.open_bug("D24", timing=True)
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
    assert attacked["node_mib"] <= MEMORY_MIB
