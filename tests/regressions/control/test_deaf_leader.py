"""A controller that the cluster cannot reach must leave the office to one that it can."""

import signal
import time

import numpy as np
import pytest

import retune
from control_plane import ThreeControllers
from testbed import Reader, eventually, require

FRAME = 1024
PROGRAM = (
    f'frame = {FRAME}\n[inputs]\nx = "f32[lane=4]"\n[tables]\ngains = 1.0\n'
    '[stages.y]\nkind = "gain"\nfrom = "x"\ngains = "gains"\n[outputs]\nout = "y"\n'
)


def stream(bed, nodes=3, **options):
    controllers = ThreeControllers(bed, nodes, **options)
    (bed.folder / "gain.toml").write_text(PROGRAM)
    bed.cluster.submit(retune.Program.load(bed.folder / "gain.toml"), lead=1)
    bed.keep_feeding(np.ones((FRAME, 4), np.float32), times_a_second=10)
    reader = Reader(bed.cluster)
    require(eventually(lambda: reader.tokens > 10 * FRAME, 15), "output to flow")
    return controllers, reader


def output_goes_on(reader):
    """Ten seconds of it, which is far more than the tables' lead."""
    before = reader.tokens
    assert eventually(lambda: reader.tokens > before + 100 * FRAME, 30), f"output stands at {reader.tokens}"


def kill_the_leader_so_that_it_is_followed_by(bed, controllers, successor):
    """Either of the others could win. The third is held up for a moment, so that it is always the same one."""
    leader = controllers.leader()
    require(leader != successor, "a controller to lead that can be reached")
    (third,) = set(controllers.names) - {leader, successor}
    time.sleep(3)
    bed.signal([third], signal.SIGSTOP)
    bed.signal([leader], signal.SIGKILL)
    time.sleep(4)
    bed.signal([third], signal.SIGCONT)


def test_a_deaf_controller_stands_aside_each_time_that_it_is_elected(bed):
    """Nobody can call the leader any more, and it stands aside. Its successor dies, and it is elected again."""
    controllers, reader = stream(bed)
    deaf = controllers.leader()
    controllers.from_callers[deaf].cut()
    kill_the_leader_so_that_it_is_followed_by(bed, controllers, deaf)
    output_goes_on(reader)


def test_control_a_deaf_controller_stands_aside_the_first_time(bed):
    controllers, reader = stream(bed)
    deaf = next(name for name in controllers.names if name != controllers.leader())
    controllers.from_callers[deaf].cut()
    kill_the_leader_so_that_it_is_followed_by(bed, controllers, deaf)
    output_goes_on(reader)


def test_a_leader_that_only_one_node_can_call_stands_aside(bed):
    """As when its port is blocked, and one of six nodes is on its own machine. All can call the other controllers."""
    controllers, reader = stream(bed, nodes=6, without_proxy=["n0"])
    controllers.from_callers[controllers.leader()].cut()
    output_goes_on(reader)
