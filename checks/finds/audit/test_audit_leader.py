"""What the fix of C9 left: a leader that the nodes reach, and no client does, keeps its office."""

import numpy as np
import pytest
from audit_kit import load
from control_plane import ThreeControllers
from testbed import Reader, eventually, require

FRAME = 1024
PROGRAM = (
    f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n'
    '[stages.y]\nkind = "gain"\nfrom = "x"\ngains = "gains"\n[outputs]\nout = "y"\n'
)


def cut_the_leader_off(bed, spared_nodes):
    """The two other controllers and etcd stay sound, and in everybody's reach."""
    controllers = ThreeControllers(bed, 3, without_proxy=spared_nodes)
    bed.cluster.submit(load(bed, PROGRAM))
    bed.keep_feeding(np.ones((FRAME, 4), np.float32), times_a_second=10)
    reader = Reader(bed.cluster)
    require(eventually(lambda: reader.tokens > 30 * FRAME, 15), "output to flow")
    controllers.from_callers[controllers.leader()].cut()
    before = reader.tokens
    goes_on = eventually(lambda: reader.tokens > before + 200 * FRAME, 50)
    assert goes_on, f"in 50 s there was output for {(reader.tokens - before) / FRAME / 10} s of input"


@pytest.mark.open_bug("C76")
def test_output_goes_on_if_no_client_can_reach_the_leader(bed):
    cut_the_leader_off(bed, spared_nodes=["n0", "n1", "n2"])


def test_control_the_nodes_cannot_reach_it_either(bed):
    cut_the_leader_off(bed, spared_nodes=[])
