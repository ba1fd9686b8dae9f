"""When a machine dies with its node and its gateway, the standby takes over within a second (P117)."""

import time

import pytest
from control_plane import ThreeControllers
from durability_kit import kill
from edge_tools import ANTENNAS, RATE, Digitisers, Gateway, chain, mark, stop_and_audit
from testbed import eventually, require

WAITS = pytest.mark.open_bug("C110", shows="the takeover took")


@pytest.mark.parametrize("leads", [pytest.param(False, id="control"), pytest.param(True, marks=WAITS)])
def test_a_standby_takes_over_within_a_second_from_a_machine_with_a_controller(bed, leads):
    controllers = ThreeControllers(bed)
    bed.cluster.submit(chain(bed, live=True), fixed_tables=True)
    active, standby = Gateway(bed, "active", origin=0), Gateway(bed, "standby", origin=0)
    array = Digitisers(bed, dict.fromkeys(range(ANTENNAS), [active, standby]))
    array.start()
    require(eventually(lambda: mark(bed, "ingested") > 2 * RATE, 30), "samples to flow")
    require(standby.roles == ["standby"], f"the standby to stand by, not {standby.roles}")
    leader = controllers.leader()
    controller = next(name for name in controllers.names if (name == leader) == leads)

    kill(bed, controller, "active", "n0")
    began = time.monotonic()
    assert eventually(lambda: "active" in standby.roles, 30), "the standby never took over"
    took = time.monotonic() - began

    print(f"the takeover took {took:.1f} s")
    later = array.sent + RATE
    assert eventually(lambda: mark(bed, "ingested") > later, 30), "the stream does not go on"
    stop_and_audit(bed, array, standby)
    assert took < 1, f"the takeover took {took:.1f} s"
