"""A leader that has not yet heard from a source must not take the stream to stand where it last saw it."""

import time

import pytest

import retune
from control_plane import ThreeControllers
from testbed import Call, eventually, noise, require

FRAME, LANES = 1024, 4
EARLY, ALL = 10 * FRAME, 110 * FRAME
TWO_OUTPUTS = (
    f'frame = {FRAME}\n[inputs]\nx = "f32[lane={LANES}]"\n'
    '[stages.y]\nkind = "scale"\nfrom = "x"\nby = 1.0\n[stages.z]\nkind = "scale"\nfrom = "x"\nby = 2.0\n'
    '[outputs]\nout = "y"\ntwice = "z"\n'
)


def feed_while_the_leader_is_replaced(bed, *, settling):
    """Ten frames are fed and read. The leader loses its way to etcd, and 100 more frames are acknowledged. The source
    stays open. Returns an operator's client, `settling` seconds after the next leader has first answered it."""
    controllers, tokens = ThreeControllers(bed), noise(ALL, LANES)
    (bed.folder / "two.toml").write_text(TWO_OUTPUTS)
    bed.cluster.submit(retune.Program.load(bed.folder / "two.toml"))
    bed.source = bed.cluster.source("x")
    bed.source.send(tokens[:EARLY])
    bed.source.flush()
    for output in ["out", "twice"]:
        consumer = bed.cluster.read(output)
        while consumer.position < EARLY:
            next(consumer)
        consumer.commit()
    del consumer
    require(eventually(lambda: bed.cluster.status()["run"]["floor"] == EARLY, 10), "all to be confirmed")

    old = controllers.leader()
    controllers.cut_off_from_etcd(old)
    bed.source.send(tokens[EARLY:])
    bed.source.flush(timeout=10)
    require(bed.source.acknowledged == ALL, "all input to be acknowledged")
    operator = retune.Cluster(controllers.file_without(old))
    operator.status()
    time.sleep(settling)
    return operator


def stop_is_refused(operator):
    stop = Call(operator.stop)
    require(stop.ends_within(30), "`stop` to return")
    assert stop.refused, f"a plain `stop` discarded {ALL - EARLY} acknowledged tokens whose output nobody had read"


def test_stop_spares_unread_output_just_after_a_change_of_leader(bed):
    stop_is_refused(feed_while_the_leader_is_replaced(bed, settling=0))


def test_control_stop_spares_unread_output_once_the_source_has_found_the_leader(bed):
    stop_is_refused(feed_while_the_leader_is_replaced(bed, settling=8))


def removal_lies_ahead(operator):
    end = operator.remove("twice")
    assert end >= ALL, f"{ALL} tokens had been acknowledged, and a plain `remove` ended their output at {end}"


def test_remove_spares_unread_output_just_after_a_change_of_leader(bed):
    removal_lies_ahead(feed_while_the_leader_is_replaced(bed, settling=0))


def test_control_remove_spares_unread_output_once_the_source_has_found_the_leader(bed):
    removal_lies_ahead(feed_while_the_leader_is_replaced(bed, settling=8))
